"""An upgrade copies ten servers in turn, and a ruling is replaced after the third. One operator leaves the linked heads in its copy.
`salvage` of the copies must give what seven of them have. control: the ruling is replaced before the first."""

import os
import subprocess
from glob import glob

from harness.programs import run
from harness.rehearsal import RECOVERY, Rehearsal
from harness.scene import CONTROL, need, read, verdict, wait_for

library = Rehearsal(10)


def pieces(node):
    return set(glob(f"{node}/data/piece-*"))


def replace(text):
    """Waits until every server has its new piece, and not the old one."""
    old = {node: pieces(node) for node in library.servers}
    library.put("ruling", text)
    need(wait_for(lambda: all(pieces(it) and not pieces(it) & old[it] for it in old), 120), "the old pieces stay")


def copy(nodes):
    library.stop(*nodes)
    for node in nodes:
        subprocess.run(["cp", "-alT", f"{node}/data", f"{node}/data.before"], check=True)
        [os.remove(head) for head in glob(f"{node}/data.before/head-*") if CONTROL or node != "server-0"]
    library.start(*nodes)
    library.wait(*library.all)


early = 0 if CONTROL else 3
replace("Dismissed.")
[copy([node]) for node in library.servers[:early]]
replace("Allowed on appeal.")
[copy([node]) for node in library.servers[early:]]
# Each of the two linked heads moves on.
replace("Remitted.")
replace("Settled.")
library.stop(*library.all)
done = run("salvage", *glob("server-*/data.before"), "--recovery", *RECOVERY, "-o", "salvaged")
found = [read(file) for file in glob("salvaged/documents/*")]
verdict(done.code == 0 and found == [b"Allowed on appeal."], "the ruling as seven copies have it", f"{found}; {done}")
