"""An admin seals a collection afresh that is larger than half of the archive. Then, with her writer's profile, she deletes and replaces some of its long
documents by mistake, and undoes her day's work with `restore --writer`. All must be back.
With `alone` she has only sealed afresh, and nothing may be called lost. control: the archive has ample room."""

import os
import re
import sys

from harness.programs import do, holder
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, text_of, verdict, write

HOUSING, settings = ("--collection", "Housing"), "tenant/library.toml"
library = Rehearsal(10, settings=LONG_DOCUMENTS, begin=False)
room = f"restore_gigabytes = {1 if CONTROL else 0.005}"
write(settings, re.sub(r"(?m)^(# )?restore_gigabytes =.*", room, text_of(settings)))
library.begin()
admin = library.admin
do("tenant", "collection", "create", "Housing")
do("tenant", "issue", "registrar", "--role", "writer", "-o", "hers.toml")
do("tenant", "collection", "add", "Housing", "clerk", "registrar", "--write")
bundles = {f"bundle-{n}.bin": os.urandom(400_000) for n in range(9)}
for name, bundle in bundles.items():
    write(f"drive/{name}", bundle)
library.writer.must("put", "drive", *HOUSING)
do("tenant", "turn-keys")
admin.must("reseal", *HOUSING)
if "alone" not in sys.argv:
    holder("hers").must("rm", "bundle-8.bin", *HOUSING)
    holder("hers").store("bundle-7.bin", "Wrong.", *HOUSING)
print(admin.must("log", "--writer", "registrar").out)
print(undone := admin("restore", "--writer", "registrar", "--since", "1h"))
wrong = [name for name, bundle in bundles.items() if admin("get", "--long", name, *HOUSING).data != bundle]
verdict(
    not wrong and "lost\t" not in undone.out, "every document as it was, and none called lost", (undone.code, wrong)
)
