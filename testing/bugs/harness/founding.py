"""A library that is founded from an export, whose servers run as another user than the one who joined them."""

import os
import shutil
import subprocess

from .programs import do, spawn
from .rehearsal import Rehearsal
from .scene import CONTROL, NEW, WORK

SECRET, USER = b"The witness lives at 12 Larch Row.", "4242"


def found_in_roots_home():
    """It has `sealed.txt`. Each server's shards lie in `root-of-NODE`, where only in the control it may look."""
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
    return library
