"""A library with its register in etcd is migrated up to step 5 of docs/migrating.md, which ends with `index`. No
writer has written, and all go back. Later it is migrated again. Every command exits with 0, and no server becomes
ready, since etcd still has the first try's register. A refusal by `migrate node` passes. With `control` the first
try leaves out `index`."""

import shutil
import time

from harness.programs import Person, must, run, until
from harness.rehearsal import ETCD, Rehearsal, etcdctl, start_etcd
from harness.scene import CONTROL, NEW, OLD, verdict, write

start_etcd()
library = Rehearsal(40, program=OLD, librarian_options=("--etcd", ETCD))
library.put("ruling.txt", "Affirmed.")


def migrate(to):
    time.sleep(1)
    library.stop(*library.all)
    copies = [shutil.copytree(f"{node}/data", f"copies-{to}/{node}") for node in library.servers]
    write("register", must(etcdctl("get", "--print-value-only", f"lanternfold/{library.key}/register")).data)
    must(run("migrate", "library", *copies, "--register", "register", "-o", to))
    for node in library.all:
        if (done := run("migrate", "node", node, f"{to}/tenant")).code and to == "second" and "register" in done.err:
            verdict(True, "a library that starts, or a refusal", done)
        must(done)
    library.switch_to(NEW)
    library.start(*library.all)
    must(run("profile", "update", shutil.copy("registrar.toml", f"{to}.toml"), f"{to}/tenant/roster"))
    return Person(f"{to}.toml", f"state-{to}")


admin = migrate("first")
library.wait(*library.all)
if not CONTROL:
    must(admin("index"))
library.go_back_from_a_migration()

admin = migrate("second")
got = until(lambda: admin("get", "ruling.txt"), 30)
verdict(
    got.out == "Affirmed.",
    "the ruling within 30 s",
    f"exit {got.code}; server-0: {run('node', 'wait', 'server-0', '--for', '1s')}",
)
