"""The operators upgrade as docs/upgrading.md says, which leaves `data.before` beside each server's data. Then a
document is purged. The guide's loop leaves the two small head files out of the copy. They hold nothing secret, and
`salvage` wants one, so they are put back for it. control: the copies are discarded before the purge."""

import glob
import os
import shutil
import subprocess

from harness.programs import do, run
from harness.rehearsal import Pilot
from harness.scene import CONTROL, need, read, verdict

pilot = Pilot()
secret = b"The child's name and address."
pilot.put("sealed.txt", secret)
for node in pilot.servers:
    pilot.stop(node)
    subprocess.run(
        [
            "bash",
            "-ec",
            "mkdir -pm 700 $0/data.before; ln $0/data/library-* $0/data.before/; cp -alT $0/data $0/data.before;"
            "rm $0/data.before/head-*; mkdir -p heads/$0; cp $0/data/head-* heads/$0",
            node,
        ],
        check=True,
    )
    pilot.start(node)
if CONTROL:
    for node in pilot.servers:
        do("node", "discard", node, "--copy", "data.before")
purge = pilot.admin("purge", "sealed.txt")
print("purge:", purge)
print("doctor:", run("doctor", "server-0"))
need(pilot.reader("get", "sealed.txt").code == 3, purge)
copies = glob.glob("server-*/data.before")
for copy in copies:
    shutil.copytree("heads/" + os.path.dirname(copy), copy, dirs_exist_ok=True)
if copies:
    print(
        "salvage:",
        run("salvage", *copies, "--recovery", "tenant-recovery/1.toml", "tenant-recovery/2.toml", "-o", "salvaged"),
    )
is_back = os.path.exists("salvaged/documents/sealed.txt") and read("salvaged/documents/sealed.txt") == secret
verdict(
    not is_back or purge.code != 0,
    "a purge that exits with 0 leaves no pieces in the servers' folders",
    f"purge exited with {purge.code}, and "
    + ("the whole document was read back from data.before" if is_back else "nothing could be read back"),
)
