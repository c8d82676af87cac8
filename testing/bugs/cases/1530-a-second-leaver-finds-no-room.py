"""Bug 1451's library, in which nothing was ever replaced or deleted. Two readers leave, one after the other. Both revocations must
close the collection. control: only one leaves."""

import os
import re
import tomllib

from harness.programs import Person, do, tenant
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, text_of, verdict, write

HOUSING, settings = ("--collection", "Housing"), "tenant/library.toml"
library = Rehearsal(10, settings=LONG_DOCUMENTS, begin=False)
write(settings, re.sub(r"(?m)^(# )?restore_gigabytes =.*", "restore_gigabytes = 0.01", text_of(settings)))
library.begin()
library.issue("ada")
key = do("profile", "new", "bea.toml").out.strip()
do("tenant", "collection", "create", "Housing")
do("tenant", "collection", "add", "Housing", "clerk", "--write")
do("tenant", "collection", "add", "Housing", "ada", key)
do("tenant", "issue", "bea", "--key", key, "-o", "bea.grant")
bundles = {f"bundle-{n:02}.bin": os.urandom(400_000) for n in range(14)}
for name, bundle in bundles.items():
    write(f"drive/{name}", bundle)
library.writer.must("put", "drive", *HOUSING)
if not CONTROL:
    do("tenant", "revoke", "ada")
do("tenant", "issue", "bea", "--key", key, "-o", "bea.again")
do("profile", "accept", "bea.toml", "bea.again")
print(second := tenant("revoke", "bea"))
published = tenant("publish")
taken = re.findall(r"take (\d+%)", library.admin("status").out)

library.issue("visitor")
kept, visitors = (tomllib.loads(text_of(f"{who}.toml"))["keys"] for who in ("bea", "visitor"))
write("both.toml", text_of("visitor.toml").replace(visitors, kept))
library.stop("librarian")
bea = Person("both.toml", "state-both")
opened = [name for name, bundle in bundles.items() if bea("get", "--long", name, *HOUSING).data == bundle]
verdict(not (second.code or opened), "exit 0, and she opens nothing", (second.code, published.code, taken, opened))
