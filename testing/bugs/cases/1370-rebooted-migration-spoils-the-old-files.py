"""`migrate node` is killed (by strace, for a power cut) after it has moved the old files, and before it renames
their folder. The machine starts the server by itself. The operator stops it, and repeats the command.
`before-migration` must hold the old files, and nothing of the new format. With `control` the server does not start
in between."""

import os
import subprocess
import time

from harness.programs import must, run
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, NEW, OLD, no_scene, read, verdict

library, node = Rehearsal(40, program=OLD), "server-0"
library.put("ruling.txt", "Affirmed.")
time.sleep(1)
library.stop(*library.all)


def held(folder):
    return {name: read(f"{folder}/{name}") for name in os.listdir(folder) if name != "roster"}


old = held(f"{node}/data")
must(
    run(
        "migrate",
        "library",
        *[f"{one}/data" for one in library.servers],
        "--register",
        "librarian/data/register",
        "-o",
        "moved",
    )
)
for other in library.all[1:]:
    must(run("migrate", "node", other, "moved/tenant"))
library.switch_to(NEW)
library.start(*library.all[1:])
library.wait(*library.all[1:])

strace = [
    "strace",
    "-f",
    "-qq",
    "-o",
    "/dev/null",
    "-P",
    f"{node}/data/migrating",
    "-e",
    "trace=rename",
    "-e",
    "inject=rename:signal=KILL",
]
if subprocess.run([*strace, NEW, "migrate", "node", node, "moved/tenant"], capture_output=True).returncode == 0:
    no_scene("it was not killed")
if not CONTROL:
    library.start(node)
    print("after the reboot:", run("node", "wait", node, "--for", "10s"))
    library.stop(node)
must(run("migrate", "node", node, "moved/tenant"))
kept = held(f"{node}/data/before-migration")
verdict(
    kept == old,
    "just the old files",
    f"{[name for name in old if kept.get(name) != old[name]]} overwritten, and {len(kept.keys() - old)} new files among them",
)
