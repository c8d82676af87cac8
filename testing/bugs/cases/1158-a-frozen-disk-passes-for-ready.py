"""The file system under 7 servers' data folders is frozen, so that every write hangs. Nobody uploads. After 40 s,
`status` still counts all 40 as ready, though no upload can be stored. The control freezes nothing."""

import atexit
import os
import shutil
import subprocess
import time

from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, WORK, verdict, write

library = Rehearsal(40, begin=False)
subprocess.run(
    "truncate -s 300M image && mkfs.ext4 -q image && mkdir disk && mount -o loop image disk", shell=True, check=True
)
atexit.register(subprocess.run, ["umount", "--lazy", WORK + "/disk"])
for node in library.servers[:7]:
    os.mkdir("disk/" + node)
    shutil.rmtree(node + "/data", ignore_errors=True)
    os.symlink(f"{WORK}/disk/{node}", node + "/data")
library.begin()
library.put("brief.txt", "first")
time.sleep(25)
if not CONTROL:
    assert os.path.ismount("disk")
    subprocess.run(["fsfreeze", "--freeze", WORK + "/disk"], check=True)
    atexit.register(subprocess.run, ["fsfreeze", "--unfreeze", WORK + "/disk"])
time.sleep(40)
status = library.admin("status")
print("status:", status.code, status.out.splitlines()[-1])
print("doctor:", library.admin("doctor").code)
print("get:", library.admin("get", "brief.txt"))
print("put:", stored := library.writer("put", write("note.txt", "a note"), patience=40))
time.sleep(15)
print("status 15 s later:", library.admin("status").out.splitlines()[-1])
print("get afterwards:", library.admin("get", "brief.txt"))
verdict(
    (status.code == 0) == (stored.code == 0),
    "status to exit with 4 exactly if no upload can be stored",
    f"status exit {status.code}, put exit {stored.code}",
)
