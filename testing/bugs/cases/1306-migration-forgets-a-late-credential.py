"""While the operators switch their nodes (steps 3 and 4 of docs/migrating.md), the tenant issues Ada a profile for
her new laptop, from the one folder that it has in use. In step 5 it takes up the new folder. Later Ada leaves, and
`tenant revoke ada` exits with 0. She must be shut out. A refusal by `revoke` passes. With `control` the profile is
issued before step 2."""

import os
import shutil

from harness.programs import Person, must, run
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, NEW, OLD, verdict

library = Rehearsal(40, program=OLD)
library.put("ruling.txt", "Affirmed.")


def issue(file):
    return must(run("tenant", "issue", "ada", "--role", "writer", "-o", file, program=OLD))


def step(done):
    return done.code and verdict(True, "Ada is shut out, or a step refuses", done)


issue("ada.toml")
if CONTROL:
    issue("laptop.toml")

library.stop("librarian")
copies = [shutil.copytree(f"{node}/data", f"copies/{node}") for node in library.servers]
must(run("migrate", "library", *copies, "--register", "librarian/data/register", "-o", "moved"))
if not CONTROL:
    issue("laptop.toml")
library.stop(*library.servers, "relay")
for node in library.all:
    must(run("migrate", "node", node, "moved/tenant"))
library.switch_to(NEW)
library.start(*library.all)
library.wait(*library.all)
os.rename("tenant", "tenant.before-migration")
os.rename("moved/tenant", "tenant")
for profile in "clerk", "laptop":
    must(run("profile", "update", f"{profile}.toml", "tenant/roster"))

print("revoke:", revoked := run("tenant", "revoke", "ada"))
step(revoked)
library.put("later.txt", "Written after Ada left.")
ada = Person("laptop.toml", "state-ada")
got, wrote = ada("get", "later.txt"), ada("rm", "ruling.txt")
verdict(got.code and wrote.code, "Ada can neither read nor delete", f"get: {got}; rm: {wrote}")
