"""A library is migrated up to the comparing in step 5 of docs/migrating.md. Nothing is written, and all nodes go
back, as its last paragraph says. The old library takes a write, and is migrated again. The device that made the
comparison must read the new library, at worst after `accept-loss`. With `control` the first try leaves the
comparison out. With `profile` it looks earlier: after going back, the admin must be able to read with the old
program, at worst after `profile update` with either. With `indexed` the first try has committed an index, which
going back loses, so the tenant declares that loss."""

import shutil
import time

from harness.programs import Person, must, run, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, NEW, OLD, sys, verdict

library = Rehearsal(40, program=OLD)
library.put("ruling.txt", "Affirmed.")
admin = Person("registrar.toml", "state-registrar")


def migrate(to, compares):
    time.sleep(1)
    library.stop(*library.all)
    copies = [shutil.copytree(f"{node}/data", f"copies-{to}/{node}") for node in library.servers]
    must(run("migrate", "library", *copies, "--register", "librarian/data/register", "-o", to))
    for node in library.all:
        must(run("migrate", "node", node, f"{to}/tenant"))
    library.switch_to(NEW)
    library.start(*library.all)
    library.wait(*library.all)
    if compares:
        must(run("profile", "update", "registrar.toml", f"{to}/tenant/roster"))
        return admin("export", f"check-{to}")


if first := migrate("first", not CONTROL):
    must(first)
if "indexed" in sys.argv:
    admin.must("index")
library.go_back_from_a_migration()
library.put("ruling.txt", "Reversed.")

if "profile" in sys.argv:
    for program in NEW, OLD:
        print("profile update:", run("profile", "update", "registrar.toml", "tenant/roster", program=program))
    got = Person("registrar.toml", "state-anew", OLD)("get", "ruling.txt")
    verdict(got.out == "Reversed.", "the admin reads the library that went back", got)

print("step 5 of the second migration:", migrate("second", True))
if "indexed" in sys.argv:
    must(until(lambda: run("tenant", "--dir", "second/tenant", "declare-loss")))
    must(until(lambda: run("recover-register", "librarian")))
    library.wait(*library.all)
print("accept-loss:", admin("accept-loss"))
got = admin("get", "ruling.txt")
verdict(got.out == "Reversed.", "the ruling", got)
