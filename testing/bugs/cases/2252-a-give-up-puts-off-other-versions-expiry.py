"""docs/undoing.md: "a version is erased within two hours of its time", which is a 360th of `restore_days`. Here those
are 86 s. Two documents are replaced together, and later another is deleted. The pieces of one replaced version are
lost, and given up when two thirds of the time are over. The others must expire on time. control: nothing is lost."""

import os
import time
from glob import glob

from harness.programs import must, until
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, need, verdict, wait_for, write

library = Rehearsal(10, settings=[*LONG_DOCUMENTS, ("restore_days = 30", "restore_days = 0.001")])
library.put("record.bin", os.urandom(1_000_000))
time.sleep(1)
first = [glob(f"{node}/data/volume-*") for node in library.servers[:7]]
for name in ("note.txt", "witness.txt"):
    library.put(name, "The first version.")
for name in ("note.txt", "record.bin"):
    write(f"folder/{name}", "Withdrawn.")
library.writer.must("put", "folder")
time.sleep(12)
library.writer.must("rm", "witness.txt")
deleted = time.monotonic()
time.sleep(12)
library.stop(*library.all)
for files in [] if CONTROL else first:
    os.remove(max(filter(os.path.exists, files), key=os.path.getsize))
library.start(*library.all)
time.sleep(max(0, deleted + 55 - time.monotonic()))
if not CONTROL:
    must(until(lambda: library.admin("give-up", "--yes")))
library.wait(*library.all)
need("restorable" in library.admin.must("log", "witness.txt").out, "it has expired already")
wait_for(lambda: "restorable" not in library.admin.must("log", "witness.txt").out, 150, 2)
took = time.monotonic() - deleted
verdict(took < 120, "that it expires after about 86 s", f"{took:.0f} s")
