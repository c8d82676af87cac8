"""A collection's long documents are larger than `restore_gigabytes`, and nothing was ever replaced or deleted. One of its
readers leaves, and the tenant revokes her. Clerks must still replace and delete. control: she is in no collection."""

import os
import re
from glob import glob

from harness.programs import do, tenant
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, read, text_of, verdict, write

library = Rehearsal(10, settings=LONG_DOCUMENTS, begin=False)
settings = "tenant/library.toml"
write(settings, re.sub(r"(?m)^(# )?restore_gigabytes =.*", "restore_gigabytes = 0.01", text_of(settings)))
library.begin()
library.issue("ada")
do("tenant", "collection", "create", "Housing")
do("tenant", "collection", "add", "Housing", "clerk", "--write")
if not CONTROL:
    do("tenant", "collection", "add", "Housing", "ada")
for name in "ruling.txt", "draft.txt":
    library.put(name, "Dismissed.", "--everybody")
for number in range(12):
    write(f"drive/bundle-{number}.bin", os.urandom(1_000_000))
library.writer.must("put", "drive", "--collection", "Housing")
got = {
    "revoke": tenant("revoke", "ada"),
    "replace": library.writer.put("ruling.txt", "Granted.", "--everybody"),
    "rm": library.writer("rm", "draft.txt", "--everybody"),
    "create": tenant("collection", "create", "Debt"),
    "status": library.writer("status"),
}
print(got["revoke"], got["replace"], got["create"], sep="\n")
codes = {name: done.code for name, done in got.items()}
resealed = library.admin.must("log").out.count("\treseal\t")
library.admin.must("export", "all")
is_whole = all(
    read(path) == read(glob(f"all/**/{os.path.basename(path)}", recursive=True)[0]) for path in glob("drive/*")
)
verdict(
    not any(codes.values()) and resealed == (0 if CONTROL else 12) and is_whole,
    "every command succeeds, and all of her collection is sealed afresh and whole",
    (codes, resealed, is_whole),
)
