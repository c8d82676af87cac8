"""Copies of the disks are all that is left. 39 are of one moment and hold twenty rulings. The fortieth was made 600
uploads later. docs/lost-disks.md: "The copies need not be of one moment." Its steps are followed: start them all,
declare the loss, and export with a new state. The export has none of the rulings, and nor has `salvage`. control:
the fortieth copy is only 60 uploads later."""

import json
import os
import shutil
import time

from harness.programs import Person, must, run, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict, write

library = Rehearsal(40)
rulings = {f"ruling-{n}": f"Judgment number {n}.".encode() for n in range(20)}
for name, text in rulings.items():
    write("rulings/" + name, text)
must(library.writer("put", "rulings"))
time.sleep(1)
library.stop(*library.all)
for node in library.servers[:39]:
    shutil.copytree(node + "/data", node + "/copy")
library.start(*library.all)
library.wait(*library.all)
for batch in range(6):
    for n in range(10 if CONTROL else 100):
        write(f"notes-{batch}/note-{batch}-{n}", f"Note {batch}, {n}.")
    must(library.writer("put", f"notes-{batch}"))
    time.sleep(1)
library.stop(*library.all)
for node in library.servers[:39]:
    shutil.rmtree(node + "/data")
    os.rename(node + "/copy", node + "/data")
os.remove("librarian/data/register")


def count(export):
    return sum(os.path.exists(f"{export}/documents/{name}") for name in rulings)


keys = ["tenant-recovery/1.toml", "tenant-recovery/2.toml"]
run("salvage", *(node + "/data" for node in library.servers), "--recovery", *keys, "-o", "salvaged")

library.start(*library.all)
deadline = time.time() + 40
while time.time() < deadline:
    nodes = json.loads(Person("registrar.toml", "watcher")("status", "--direct", "--json").out or '{"nodes": []}')[
        "nodes"
    ]
    snapshots = {node["snapshot"] for node in nodes if node["role"] == "server"}
    if len(snapshots) == 1 and None not in snapshots:
        break
    time.sleep(1)
print("declare-loss:", must(until(lambda: run("tenant", "declare-loss"))).out.strip())
print("recover-register:", must(until(lambda: run("recover-register", "librarian"))).out.strip())
time.sleep(5)
exported = Person("registrar.toml", "new-state")("export", "backup")
print("export:", exported.code, exported.err.splitlines()[-2:])
verdict(
    count("backup") == count("salvaged") == 20,
    "all 20 rulings, which 39 copies hold",
    f"the export has {count('backup')}, and salvage has {count('salvaged')}",
)
