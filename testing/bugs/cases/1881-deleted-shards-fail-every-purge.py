"""A library is founded from an export, with the shards in root's home. As docs/migrating.md says, operators then delete them.
A document that is stored afterwards is purged. That must succeed, as it did. control: the server's user owns that home."""

import os
import shutil
import subprocess
from glob import glob

from harness.programs import do, spawn
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, NEW, WORK, verdict

SECRET, USER = b"The witness lives at 12 Larch Row.", "4242"
os.chmod(WORK, 0o755)
program = shutil.copy(NEW, f"{WORK}/lanternfold")
os.mkdir("first"), os.chdir("first")
first = Rehearsal(10)
first.put("sealed.txt", SECRET)
first.admin.must("export", f"{WORK}/backup")
first.stop(*first.all)
os.chdir(WORK)

library = Rehearsal(10, begin=False)
do("tenant", "sign", "--from", "backup")
for share, node in enumerate(library.servers):
    os.mkdir(home := f"root-of-{node}", 0o700)
    shutil.copy("tenant/roster", home), shutil.copy("tenant/genesis", home)
    shutil.copytree(f"tenant/shards/share-{share}", f"{home}/shards/share-{share}")
    do("node", "join", node, f"{home}/roster", "--genesis", f"{home}/genesis")
    subprocess.run(["chown", "-R", USER, node, *[home] * CONTROL], check=True)
    library.running[node] = spawn(["setpriv", "--reuid", USER, program, "serve", node], f"{node}.log")
for node in "relay", "librarian":
    do("node", "join", node, "tenant/roster", "--genesis", "tenant/genesis")
    library.start(node)
library.wait(*library.all)
library.issue_staff()
shutil.rmtree("tenant/shards")

for shards in glob("root-of-*/shards"):
    shutil.rmtree(shards)
library.put("later.txt", "Stored long after the founding.")
purged = library.admin("purge", "later.txt")
verdict(purged.code == 0, "exit 0: no copy exists, and none ever had it", purged)
