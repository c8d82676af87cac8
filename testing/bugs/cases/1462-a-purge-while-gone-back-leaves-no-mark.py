"""A library of the release in LANTERNFOLD_BEFORE, such as `28db192e`, is upgraded and synced, and goes back. A document is purged,
and thousands more are stored. After the next upgrade `sync` must leave it out. control: this release purges it."""

import os

from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, NEW, edit, verdict, write

BEFORE = os.environ["LANTERNFOLD_BEFORE"]
library = Rehearsal(10, program=BEFORE, begin=False)
# So that the log has many volumes.
edit("tenant/library.toml", "lanes = 2", "lanes = 2\nslot_bytes = 4096")
library.begin()


def restart_as(program: str) -> None:
    library.stop(*library.all)
    library.switch_to(program)
    library.start(*library.all)
    library.wait(*library.all)


write("drive/sealed.txt", "Under seal.")
restart_as(NEW)
library.writer.must("sync", "drive")
restart_as(NEW if CONTROL else BEFORE)
library.admin.must("purge", "sealed.txt")
for batch in range(30):
    for n in range(100):
        write(f"more-{batch}/{'a long name ' * 10}{batch}-{n}.txt", str(n))
    library.writer.must("put", f"more-{batch}")
restart_as(NEW)
print(library.writer.must("sync", "drive"))
got = library.admin("get", "sealed.txt")
verdict(got.code == 3, "it stays purged", got)
