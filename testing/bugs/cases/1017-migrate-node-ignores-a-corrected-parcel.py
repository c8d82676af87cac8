"""The tenant migrates with a slip in library.toml: `restore_days = 0`. The operators switch, and before any starts,
the tenant corrects it and migrates again. `migrate node` with the new parcel exits with 0 on every node, and changes
nothing. The library starts with the slip, and erases all earlier versions. A refusal of the second parcel passes.
With `control` the operators never use the first parcel."""

import re
import shutil
import time

from harness.programs import must, run
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, NEW, OLD, read, verdict, write

library = Rehearsal(40, program=OLD)
library.put("lease.txt", "The signed lease.")
must(library.writer("rm", "lease.txt"))
time.sleep(1)
library.stop(*library.all)
for node in library.servers:
    shutil.copytree(f"{node}/data", f"copies/{node}")
shutil.copy("librarian/data/register", "register")


def migrate(to):
    return must(
        run("migrate", "library", *(f"copies/{node}" for node in library.servers), "--register", "register", "-o", to)
    )


described = read("tenant/library.toml")
write("tenant/library.toml", re.sub(rb"restore_days = \d+", b"restore_days = 0", described))
print("the first migration:", migrate("first"))
for node in [] if CONTROL else library.all:
    must(run("migrate", "node", node, "first/tenant"))
write("tenant/library.toml", described)
print("the second:", migrate("second"))
outcomes = [run("migrate", "node", node, "second/tenant") for node in library.all]
print("migrate node:", outcomes[0])
if all(one.code for one in outcomes):
    verdict(True, "the second parcel is taken, or refused", outcomes[0])
taken = sum(read(f"{node}/roster") == read("second/tenant/roster") for node in library.all)

library.switch_to(NEW)
library.start(*library.all)
library.wait(*library.all)
must(run("profile", "update", "registrar.toml", "second/tenant/roster"))
time.sleep(15)
restored, held = library.admin("restore", "lease.txt"), library.admin("get", "lease.txt")
verdict(
    held.out == "The signed lease.",
    "the corrected roster on 42 nodes, and the earlier version",
    f"it on {taken}, and from restore {restored}",
)
