"""Scans of 270 KB are replaced until the archive is full. Each server must then need about a 24th of `restore_gigabytes`
beside its shard, as it does for short ones. With `control` they have 250 KB, and so fit a slot."""

import os
import time

from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, need, verdict, write

ROOM = 40e6
library = Rehearsal(settings=[*LONG_DOCUMENTS, ("restore_gigabytes = 240", f"restore_gigabytes = {ROOM / 1e9}")])


def put_a_folder():
    for n in range(24):
        write(f"scans/{n}", b"\0\1" + os.urandom(250_000 if CONTROL else 270_000))
    return library.writer("put", "scans")


def on_one_disk():
    time.sleep(12)
    return sum(os.path.getsize(f"server-7/data/{name}") for name in library.files("server-7"))


need(put_a_folder().code == 0, "the first put failed")
before, said = on_one_disk(), ""
for _ in range(12):
    if "restore_gigabytes" in (said := put_a_folder().err):
        break
need("restore_gigabytes" in said, f"the archive did not fill: {said[-300:]}")
grown = on_one_disk() - before
print(library.admin.must("log").err.splitlines()[-1])
verdict(
    grown < 2 * ROOM / 24,
    f"about {ROOM / 24e6:.1f} MB more on a server",
    f"{grown / 1e6:.1f} MB, {grown * 24 / ROOM:.1f} times that",
)
