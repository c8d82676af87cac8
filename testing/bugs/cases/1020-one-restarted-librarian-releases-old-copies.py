"""There are two librarians. The one that committed a correction runs on, and knows that the register has gone back.
The other is restarted with the servers and the relay, after disks and register have gone back to a backup. The
documents say that old copies are served only if no relay or librarian ran on. In the control both run on."""

import glob
import shutil
import time

from harness.local import Apart
from harness.scene import CONTROL, need, put_back, verdict

library = Apart("--librarians", 2)
library.writer.store("ruling", "old")
library.stop(*library.nodes)
shutil.copytree("library/data", "backup")
library.start(*library.nodes)
library.writer.store("ruling", "corrected")
need(library.reader.must("get", "ruling").out == "corrected", "the correction cannot be read")
time.sleep(3)
restarted = ["librarian-01"] * (not CONTROL) + library.servers + library.relays
library.stop(*restarted)
for node in library.servers:
    put_back(f"backup/{node}", library.data(node))
need(registers := glob.glob("*/**/register*", root_dir="backup", recursive=True), "the register was not found")
for file in registers:
    shutil.copy(f"backup/{file}", f"library/data/{file}")
library.start(*restarted)
for device in range(5):
    time.sleep(3)
    got = library.reader.on(device)("get", "ruling")
    need(library.running["librarian-00"].poll() is None, "the first librarian has ended")
    if got.out == "old":
        break
verdict(got.out != "old", "'corrected' or an error, since a librarian ran on", got)
