"""docs/undoing.md: "When its time is up, the version is erased as by a purge", and lowering `restore_days` "erases the older versions
at once". A purge reaches the `data.before` of an upgrade. An expiry does not. With `later` the document is deleted only after the
upgrade, and with `none` that is in a library that keeps no versions. With `earlier` it was deleted well before, and the copies must
still give the other document. control: the name is purged instead."""

import os
import shutil
import subprocess
import sys
import time
from glob import glob

from harness.programs import do, run
from harness.rehearsal import RECOVERY, Rehearsal
from harness.scene import CONTROL, edit, need, read, verdict, wait_for

SECRET, OTHER = b"The witness lives at 12 Larch Row.", b"Judgment for the tenant."
KEEPS_NONE, IS_EARLIER = "none" in sys.argv, "earlier" in sys.argv
IS_LATER = KEEPS_NONE or "later" in sys.argv
NO_VERSIONS = ("restore_days = 30", "restore_days = 0")
library = Rehearsal(10, settings=[NO_VERSIONS] * KEEPS_NONE)
library.put("witness.txt", SECRET)
holders = {node: library.files(node, "piece-") for node in library.servers}
if not IS_LATER:
    library.writer.must("rm", "witness.txt")
    need(wait_for(lambda: not any(library.files(it) & holders[it] for it in holders), 120, 1), "its stripe stays")
if IS_EARLIER:
    # Each commit records the library's age, which does not count the time of an outage.
    for number in range(15):
        time.sleep(2)
        library.put(f"ruling-{number}.txt", OTHER)
for node in library.servers:
    library.stop(node)
    os.mkdir(f"heads-{node}")
    subprocess.run(
        f"cp -alT {node}/data {node}/data.before && cp {node}/data/head-* heads-{node}", shell=True, check=True
    )
    [os.remove(head) for head in glob(f"{node}/data.before/head-*")]
    library.start(node)
    library.wait(node)
copied = {node: set(os.listdir(f"{node}/data.before")) for node in library.servers}

if IS_EARLIER:
    library.put("another.txt", "It replaces the stripe that the copies have.")
if IS_LATER:
    library.writer.must("rm", "witness.txt")
if CONTROL:
    library.admin.must("purge", "witness.txt")
elif not KEEPS_NONE:
    edit("tenant/library.toml", *NO_VERSIONS)
    do("tenant", "sign"), do("tenant", "publish")
wait_for(lambda: all(copied[node] - set(os.listdir(f"{node}/data.before")) for node in copied), 120, 1)
need("restorable" not in library.admin.must("log").out, "the version is still kept")
library.stop(*library.all)

# The heads hold nothing of the document. They only let `salvage` read the copies.
for node in library.servers:
    [shutil.copy(head, f"{node}/data.before") for head in glob(f"heads-{node}/*")]
run("salvage", *glob("server-*/data.before"), "--recovery", *RECOVERY, "-o", "salvaged")
found = [read(file) for file in glob("salvaged/**", recursive=True) if os.path.isfile(file)]
is_left = OTHER in found or CONTROL or not IS_EARLIER
verdict(
    SECRET not in found and is_left, "only the version is gone", f"it is there: {SECRET in found}; the rest: {is_left}"
)
