"""After an upgrade the pieces of a stripe vanish from `data`, and the admin gives it up so that the library goes on. It keeps no versions.
`salvage` must still get it from `data.before`. control: restore_days = 30. purge: another name is then purged."""

import os
import shutil
import subprocess
import sys
import time
from glob import glob

from harness.programs import must, run, until
from harness.rehearsal import RECOVERY, Rehearsal
from harness.scene import CONTROL, need, read, verdict

RULING = b"Judgment for the tenant."
library = Rehearsal(10, settings=[("restore_days = 30", "restore_days = 0")] * (not CONTROL))
library.put("ruling", RULING)
time.sleep(12)
library.stop(*library.all)
for node in library.servers:
    subprocess.run(["cp", "-alT", f"{node}/data", f"{node}/data.before"], check=True)
    os.mkdir(f"heads-{node}")
    [shutil.copy(head, f"heads-{node}") for head in glob(f"{node}/data/head-*")]
    [os.remove(file) for file in glob(f"{node}/data.before/head-*")]
for node in library.servers[:7]:
    [os.remove(file) for file in glob(f"{node}/data/piece-*")]
library.start(*library.all)
need(library.fates().get("ruling") == "lost", "it is not lost")
must(until(lambda: library.admin("give-up", "--yes")))
library.wait(*library.all)
if "purge" in sys.argv:
    library.put("other", "Sealed.")
    must(until(lambda: library.admin("purge", "other")))
else:
    time.sleep(30)
library.stop(*library.all)
pieces = len(glob("server-*/data.before/piece-*"))
for node in library.servers:
    [shutil.copy(head, f"{node}/data.before") for head in glob(f"heads-{node}/*")]
done = run("salvage", *glob("server-*/data.before"), "--recovery", *RECOVERY, "-o", "salvaged")
found = [read(file) for file in glob("salvaged/**", recursive=True) if os.path.isfile(file)]
verdict(RULING in found, "the copies still give it", f"{pieces} pieces are left; {done}")
