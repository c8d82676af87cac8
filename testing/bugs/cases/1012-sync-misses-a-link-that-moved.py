"""Two editions of a folder are unpacked from one archive, and `current` is a link to the first. After a sync it is
pointed at the second. The next sync calls the file unchanged, and the library keeps the first edition. With
`control` the second edition is a byte longer."""

import os
import time

from harness.local import Up
from harness.programs import must
from harness.scene import CONTROL, verdict, write

library = Up()
time.sleep(1.1 - time.time() % 1)
second = "The fee is $900." + " " * CONTROL
for edition, text in (("first", "The fee is $100."), ("second", second)):
    os.utime(write(f"{edition}/form.txt", text), (1e9, 1e9))
os.symlink("first", "current")
time.sleep(4)
must(library.writer("sync", "current"))
os.remove("current")
os.symlink("second", "current")
again, held = must(library.writer("sync", "current")), must(library.reader("get", "form.txt")).out
verdict(held == second, repr(second), f"{held!r}, after {again}")
