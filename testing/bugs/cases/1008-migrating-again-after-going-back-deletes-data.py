"""docs/migrating.md lets nodes go back before the new library's first write. The old library then runs on, and
acknowledges a write. When the operators switch again with the parcel that they still have, `migrate node` must
refuse, or at least keep the old files. It deletes them, and the write is then on no disk. control: the folder
`before-migration` is removed after going back, which the guide does not ask for. With the argument `etcd` the
register is in etcd. The librarian then switches too, and readers get the replaced version."""

import os
import shutil
import subprocess
import time

from harness.programs import Person, must, run, until
from harness.rehearsal import ETCD, Rehearsal, start_etcd
from harness.scene import CONTROL, NEW, OLD, read, sys, verdict, write

options = ("--etcd", ETCD) if "etcd" in sys.argv else ()
if options:
    start_etcd()
library = Rehearsal(40, program=OLD, librarian_options=options)
library.put("ruling", "as first filed")
time.sleep(1)

# Steps 1 to 4.
library.stop(*library.all)
for node in library.servers:
    shutil.copytree(f"{node}/data", f"copies/{node}")
ask = ["etcdctl", "--endpoints", ETCD, "get", "--print-value-only", f"lanternfold/{library.key}/register"]
write("register", subprocess.check_output(ask) if options else read("librarian/data/register"))
must(
    run("migrate", "library", *(f"copies/{node}" for node in library.servers), "--register", "register", "-o", "moved")
)
for node in library.all:
    must(run("migrate", "node", node, "moved/tenant"))

# The switch is called off. One file cannot be moved to two places, so it is copied over both.
for node in library.all:
    data, before = f"{node}/data", f"{node}/data/before-migration"
    for name in os.listdir(data):
        if os.path.isfile(f"{data}/{name}"):
            os.remove(f"{data}/{name}")
    for name in ("roster", "roster.given"):
        shutil.copy(f"{before}/roster", f"{node}/{name}")
    for name in set(os.listdir(before)) - {"roster"}:
        os.rename(f"{before}/{name}", f"{data}/{name}")
    if CONTROL:
        shutil.rmtree(before)
library.start(*library.all)
library.wait(*library.all)
library.put("ruling", "as corrected")
time.sleep(2)
library.stop(*library.all)


def pieces(node):
    return {name for _, _, names in os.walk(node) for name in names if name.startswith("piece-")}


held = {node: pieces(node) for node in library.servers}
outcomes = {node: run("migrate", "node", node, "moved/tenant") for node in library.all}
print("server-0:", outcomes["server-0"])
print("librarian:", outcomes["librarian"])
switched = sum(outcomes[node].code == 0 for node in library.servers)
emptied = sum(not held[node] <= pieces(node) for node in library.servers)
got = f"{switched} servers switched, and {emptied} had their old pieces deleted"
if switched >= 34 and outcomes["librarian"].code == 0:
    library.switch_to(NEW)
    library.start(*(node for node in library.all if outcomes[node].code == 0))
    must(run("profile", "update", "clerk.toml", "moved/tenant/roster"))
    got += f"; a new device then reads [{until(lambda: Person('clerk.toml', 'new-device')('get', 'ruling'), 20)}]"
verdict(switched <= 6 and emptied == 0, "the servers refuse to switch, and keep the acknowledged 'as corrected'", got)
