"""A member is removed between an upgrade and going back. Later a thief of the root key adds her again, and the
tenant replaces the key from an older backup. Servers keep each roster that changed the members, so that
`replace-root --stolen` keeps such a removal. control: the operators restart, and do not go back."""

import glob
import os
import shutil
import subprocess
import time

from harness.programs import do
from harness.rehearsal import Pilot
from harness.scene import CONTROL, verdict

pilot = Pilot()
housing = ("--collection", "Housing")
do("tenant", "collection", "create", "Housing")
do("tenant", "collection", "add", "Housing", "clerk", "--write")
do("tenant", "collection", "add", "Housing", "reader")
pilot.put("ruling.txt", "Dismissed.", "--everybody")
shutil.copytree("tenant", "tenant-backup")
for node in pilot.servers:
    pilot.stop(node)
    subprocess.run(["bash", "-ec", "cp -alT $0/data $0/data.before; rm $0/data.before/head-*", node], check=True)
    pilot.start(node)
    pilot.wait(node)
do("tenant", "collection", "remove", "Housing", "reader")
do("tenant", "collection", "add", "Housing", "reader")  # The thief.
for node in pilot.servers:
    pilot.stop(node)
    if not CONTROL:
        os.rename(node + "/data", node + "/data.after")
        os.rename(node + "/data.before", node + "/data")
    pilot.start(node)
    pilot.wait(node)
time.sleep(20)
print("Rosters that any server keeps:", sorted({os.path.basename(file) for file in glob.glob("server-*/data/keys-*")}))

shutil.rmtree("tenant")
os.rename("tenant-backup", "tenant")
print(do("tenant", "replace-root", "--stolen", "tenant-recovery/1.toml", "tenant-recovery/2.toml"))
do("recover-register", "librarian-1")
pilot.put("offer.txt", "They will offer half.", *housing)
got = pilot.reader("get", "offer.txt", *housing)
verdict(got.code == 6, "the removed member stays out", got)
