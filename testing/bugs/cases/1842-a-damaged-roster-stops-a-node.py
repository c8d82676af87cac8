"""Somebody is revoked, and then the `roster` files of a server, the relay and the librarian are cut short. Each must start
again with the roster in force. While no server can say which that is, none may start with the one that it was given.
control: the files stay whole."""

import os

from harness.programs import do, run
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, read, verdict, wait_for

library = Rehearsal(10)
library.issue("ada")
do("tenant", "revoke", "ada")
damaged = ["server-0", "relay", "librarian"]
library.stop(*library.all)
for node in damaged * (not CONTROL):
    os.truncate(f"{node}/roster", 100)
if not CONTROL:
    alone = run("serve", "relay")
    if not alone.code or os.path.getsize("relay/roster") != 100:
        verdict(False, "no start with the given roster", alone)
library.start(*library.servers[1:])


def keep_starting() -> bool:
    """One that hears from too few servers exits, and its supervisor starts it again."""
    library.start(
        *(node for node in damaged if node not in library.running or library.running[node].poll() is not None)
    )
    return all(os.path.getsize(f"{node}/roster") > 100 and library.running[node].poll() is None for node in damaged)


wait_for(keep_starting, 90, 1)
waited = [run("node", "wait", node, "--for", "60s").code for node in damaged]
are_newest = [read(f"{node}/roster") == read("tenant/roster") for node in damaged]
verdict(not any(waited) and all(are_newest), "all ready, with the roster in force", (waited, are_newest))
