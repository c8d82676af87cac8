"""`office/sealed` is a link to a folder on another volume, and `office/current` is a link to a case in it. `sync --exclude
sealed` must upload nothing of that case. With `control`, `office/sealed` is a plain folder."""

import os

from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict, write

library = Rehearsal(10)
write("office/ruling.txt", "Affirmed.")
if not CONTROL:
    os.mkdir("vault")
    os.symlink("../vault", "office/sealed")
write("office/sealed/okafor/intake.txt", "The witness lives at 4 Mill Lane.")
os.symlink("sealed/okafor", "office/current")
print("sync:", library.writer.must("sync", "office", "--exclude", "sealed"))
got = library.issue("ada")("get", "current/intake.txt")
verdict(got.code == 3, "no such document for a reader", got)
