"""The folder has a link to a folder that the syncing user may not read, and that link is excluded. The sync must
pass over it, and delete what has left. With `control` the unreadable folder is there itself, and no link."""

import os
import subprocess

from harness.local import PILOT, Up
from harness.scene import CONTROL, need, verdict, write

library = Up(*PILOT)
for number in range(5):
    write(f"office/{number}.txt", f"brief {number}")
library.writer.must("sync", "office")
os.remove("office/0.txt")
os.mkdir("office/personnel" if CONTROL else "personnel", 0)
if not CONTROL:
    os.symlink("../personnel", "office/personnel")
# Root reads everything, unless it gives that up.
plain = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.getuid() == 0 else []
need(subprocess.run([*plain, "ls", "office/personnel/"], capture_output=True).returncode == 2, "the folder can be read")
ran = subprocess.run(plain + library.writer.words("sync", "office", "--delete", "--exclude", "personnel"), timeout=100)
is_gone = library.get("0.txt") is None
verdict(
    ran.returncode == 0 and is_gone,
    "exit 0, and 0.txt deleted",
    f"exit {ran.returncode}, and it is {'deleted' if is_gone else 'still there'}",
)
