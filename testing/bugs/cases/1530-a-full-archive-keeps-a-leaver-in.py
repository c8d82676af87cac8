"""A long document was deleted and restored, so its earlier version lies in its own row, and the archive has no room for that
row beside a new one. Removing a member must close the collection all the same. control: the archive has ample room."""

import os
import re

from harness.programs import do, tenant
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, need, text_of, verdict, write

HOUSING, settings, gigabytes = ("--collection", "Housing"), "tenant/library.toml", 1 if CONTROL else 0.00105
library = Rehearsal(10, settings=LONG_DOCUMENTS, begin=False)
write(settings, re.sub(r"(?m)^(# )?restore_gigabytes =.*", f"restore_gigabytes = {gigabytes}", text_of(settings)))
library.begin()
library.issue("ada")
for words in ("create Housing", "add Housing ada", "add Housing clerk --write"):
    do("tenant", "collection", *words.split())
library.writer.must("put", write("bundle", os.urandom(1_000_000)), *HOUSING)
library.writer.must("rm", "bundle", *HOUSING)
library.admin.must("restore", "bundle", *HOUSING)
removed = tenant("collection", "remove", "Housing", "ada")
need(removed.code in (0, 4), removed)
verdict(removed.code == 0, "it is sealed afresh", removed)
