"""docs/undoing.md: "When its time is up, the version is erased as by a purge", and lowering `restore_days` "erases the older versions
at once". A purge reaches the `data.before` of an upgrade. An expiry does not. control: the name is purged instead."""

import os
import shutil
import subprocess
import time
from glob import glob

from harness.programs import do, run
from harness.rehearsal import RECOVERY, Rehearsal
from harness.scene import CONTROL, edit, need, read, verdict

SECRET = b"The witness lives at 12 Larch Row."
library = Rehearsal(10)
library.put("witness.txt", SECRET)
library.writer.must("rm", "witness.txt")
time.sleep(12)
for node in library.servers:
    library.stop(node)
    os.mkdir(f"heads-{node}")
    subprocess.run(
        f"cp -alT {node}/data {node}/data.before && cp {node}/data/head-* heads-{node}", shell=True, check=True
    )
    [os.remove(head) for head in glob(f"{node}/data.before/head-*")]
    library.start(node)
    library.wait(node)

if CONTROL:
    library.admin.must("purge", "witness.txt")
else:
    edit("tenant/library.toml", "restore_days = 30", "restore_days = 0")
    do("tenant", "sign"), do("tenant", "publish")
    time.sleep(45)
need("restorable" not in library.admin.must("log").out, "the version is still kept")
library.stop(*library.all)

# The heads hold nothing of the document. They only let `salvage` read the copies.
for node in library.servers:
    [shutil.copy(head, f"{node}/data.before") for head in glob(f"heads-{node}/*")]
run("salvage", *glob("server-*/data.before"), "--recovery", *RECOVERY, "-o", "salvaged")
found = [file for file in glob("salvaged/history/versions/*") if read(file) == SECRET]
verdict(not found, "the version is on no server", f"the copies give {found}")
