"""A long document was deleted and restored, so its earlier version lies in its own row. A member is removed, and
another would fill over half of the archive. That version must still be there afterwards. With `full` one more version has no room: the
removal must then fail, and writers go on. control: the archive has ample room."""

import os
import re
import sys

from harness.programs import do, tenant
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, text_of, verdict, write

HOUSING, FULL = ("--collection", "Housing"), "full" in sys.argv


def allow(gigabytes):
    settings = "tenant/library.toml"
    write(settings, re.sub(r"(?m)^(# )?restore_gigabytes =.*", f"restore_gigabytes = {gigabytes}", text_of(settings)))


library = Rehearsal(10, settings=LONG_DOCUMENTS, begin=False)
allow(1 if CONTROL else 0.00105 if FULL else 0.0015)
library.begin()
library.issue("ada")
do("tenant", "collection", "create", "Housing")
do("tenant", "collection", "add", "Housing", "ada")
do("tenant", "collection", "add", "Housing", "clerk", "--write")
bundle = os.urandom(1_000_000)
library.writer.must("put", write("bundle", bundle), *HOUSING)
library.writer.must("rm", "bundle", *HOUSING)
library.admin.must("restore", "bundle", *HOUSING)
print(removed := tenant("collection", "remove", "Housing", "ada"))
for text in "Dismissed.", "Granted.":
    library.put("ruling.txt", text, "--everybody")
allow(1)
do("tenant", "sign")
do("tenant", "publish")
resealed = library.admin.must("log").out.count("\treseal\t")
restored = library.admin("restore", "bundle", "--before", 2, *HOUSING)
got = removed.code, resealed, restored.code, library.admin("get", "--long", "bundle", *HOUSING).data == bundle
verdict(got == (4 * FULL, 1, 0, True), "it is sealed afresh once there is room, and its version can be restored", got)
