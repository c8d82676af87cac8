"""docs/undoing.md: at a purge each server "empties the folder of `shards` that it was founded from". As docs/operators.md says,
root runs `node join server ~/roster --genesis ~/genesis`, and the server runs as another user, who cannot look into root's home.
The purge must erase those pieces, or name them and exit with 4. control: the server's user owns the folder that was sent."""

import os
import shutil
from glob import glob

from harness.founding import SECRET, found_in_roots_home
from harness.programs import run
from harness.rehearsal import RECOVERY
from harness.scene import need, read, verdict

library = found_in_roots_home()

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
