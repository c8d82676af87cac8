"""After an upgrade the pieces of a stripe vanish from `data`, and the admin gives it up so that the library goes on. It keeps no versions.
`salvage` must still get it from `data.before`, which has no heads (bug 2141). control: restore_days = 30. purge: another name is then purged, which must name the copies
and spare them, after a restart too. Once they have made way for newer ones, it must succeed. down: the last server misses the give-up and the first purge."""

import os
import shutil
import subprocess
import sys
import time
from glob import glob

from harness.programs import must, run, until
from harness.rehearsal import RECOVERY, Rehearsal
from harness.scene import CONTROL, need, read, verdict, wait_for

RULING = b"Judgment for the tenant."
library = Rehearsal(10, settings=[("restore_days = 30", "restore_days = 0")] * (not CONTROL))
library.put("ruling", RULING)
time.sleep(12)
library.stop(*library.all)


def make_copies():
    for node in library.servers:
        subprocess.run(["cp", "-alT", f"{node}/data", f"{node}/data.before"], check=True)
        [os.remove(file) for file in glob(f"{node}/data.before/head-*")]


def purge(running=library.servers):
    """Until the servers have done all that they will, and it succeeds or leaves the rest to the operators."""
    last = []

    def has_ended():
        last[:] = [library.admin("purge", "other")]
        return f"{len(running)} servers have erased" in last[0].err and (
            last[0].code == 0 or "not from those copies" in last[0].err
        )

    need(wait_for(has_ended, 120, 1), last)
    return last[0]


make_copies()
for node in library.servers[:7]:
    [os.remove(file) for file in glob(f"{node}/data/piece-*")]
library.start(*library.all)
need(library.fates().get("ruling") == "lost", "it is not lost")
present = library.servers[: 9 if "down" in sys.argv else 10]
library.stop(*library.servers[len(present) :])
must(until(lambda: library.admin("give-up", "--yes")))
library.wait(*present, "relay", "librarian")
if "purge" in sys.argv:
    library.put("other", "Sealed.")
    purges = [(purge(present), present)]
    library.stop(*library.running)
    library.start(*library.all)
    library.wait(*library.all)
    purges.append((purge(), library.servers))
else:
    time.sleep(30)
library.stop(*library.all)
pieces = len(glob("server-*/data.before/piece-*"))
done = run("salvage", *glob("server-*/data.before"), "--recovery", *RECOVERY, "-o", "salvaged")
found = [read(file) for file in glob("salvaged/**", recursive=True) if os.path.isfile(file)]
if RULING in found and "purge" in sys.argv:
    for one, running in purges:
        if one.code != 4 or not all(f"{node}/data.before" in one.err for node in running):
            verdict(False, "a purge that fails, and names each copy that was spared", one)
    [shutil.rmtree(copy) for copy in glob("server-*/data.before")]
    make_copies()
    library.start(*library.all)
    library.wait(*library.all)
    if (last := purge()).code != 0:
        verdict(False, "a purge that clears the copies that came after the give-up", last)
verdict(RULING in found, "the copies still give it", f"{pieces} pieces are left; {done}")
