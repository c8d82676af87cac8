"""A drive has `2027/sealed`, which is excluded, and the link `current`, which leads to `2027`. control: there is no link."""

import os

from harness.local import PILOT, Up
from harness.scene import CONTROL, verdict, write

library = Up(*PILOT)
write("drive/2027/sealed/intake.txt", "The child's name.")
write("drive/2027/ruling.txt", "Affirmed.")
if not CONTROL:
    os.symlink("2027", "drive/current")
done = library.writer.must("sync", "drive", "--exclude", "2027/sealed")
leaked = [name for name in library.names() if library.get(name) == b"The child's name."]
verdict(not leaked, "no reader gets the excluded file", f"{leaked}; sync: {done}")
