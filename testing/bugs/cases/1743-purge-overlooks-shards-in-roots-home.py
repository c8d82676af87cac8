"""docs/undoing.md: at a purge each server "empties the folder of `shards` that it was founded from". As docs/operators.md says,
root runs `node join server ~/roster --genesis ~/genesis`, and the server runs as another user, who cannot look into root's home.
The purge must erase those pieces, or name them and exit with 4. control: the server's user owns the folder that was sent."""

import os
import shutil
import subprocess
from glob import glob

from harness.programs import do, run, spawn
from harness.rehearsal import RECOVERY, Rehearsal
from harness.scene import CONTROL, NEW, WORK, need, read, verdict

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

print("purge:", purged := library.admin("purge", "sealed.txt"))
need(purged.code in (0, 4), purged)
left = len(glob("root-of-*/shards/*/piece-*"))

# What those folders still give. The data is founded from them anew, and only the keys come from the running library.
library.stop(*library.all)
for node in library.servers:
    os.rename(f"{node}/data", f"{node}/live")
    if run("node", "join", node, f"root-of-{node}/roster", "--genesis", f"root-of-{node}/genesis").code == 0:
        [shutil.copy(keys, f"{node}/data") for keys in glob(f"{node}/live/keys-*")]
run("salvage", *glob("server-*/data"), "--recovery", *RECOVERY, "-o", "salvaged")
is_whole = os.path.exists("salvaged/documents/sealed.txt") and read("salvaged/documents/sealed.txt") == SECRET
verdict(
    left == 0 or purged.code == 4 and "shards" in purged.err,
    "the shards are emptied, or named",
    f"purge exit {purged.code}, {left} pieces are left in the shards, and the document can be had from them: {is_whole}",
)
