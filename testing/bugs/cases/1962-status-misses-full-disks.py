"""Another file fills the disks of 3 of a pilot's 10 servers, so that no write can be made. Nobody uploads, and `status` goes on
exiting with 0. control: the disks have room."""

import os
import shutil
import subprocess
import time

from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, WORK, need, verdict

library = Rehearsal(10, begin=False)
os.mkdir("disk")
need(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", "disk"]).returncode == 0, "no tmpfs")
for node in library.servers[:3]:
    os.mkdir(f"disk/{node}")
    shutil.rmtree(f"{node}/data", ignore_errors=True)
    os.symlink(f"{WORK}/disk/{node}", f"{node}/data")
library.begin()
if not CONTROL:
    subprocess.run(["dd", "if=/dev/zero", "of=disk/filler", "bs=4k"], capture_output=True)
time.sleep(15)
status, stored = library.admin("status").code, library.writer.put("note.txt", "A note.").code
verdict((status == 0) == (stored == 0), "an outage exactly if no upload can be stored", f"exits {status} and {stored}")
