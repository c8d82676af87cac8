"""A library with its register in etcd is migrated up to step 5 of docs/migrating.md, which ends with `index`. No
writer has written, and all go back. Later it is migrated again. Every command exits with 0, and no server becomes
ready, since etcd still has the first try's register. A refusal by `migrate node` passes. With `control` the first
try leaves out `index`."""

import os
import shutil
import tomllib

from harness.earlier import Earlier, put_back_the_earlier_files
from harness.programs import Person, must, run, until
from harness.rehearsal import ETCD, etcdctl, start_etcd
from harness.scene import CONTROL, edit, text_of, verdict, write

start_etcd()
library = Earlier()
register = f"lanternfold/{tomllib.loads(settings := text_of('librarian/node.toml'))['library']}/register"
must(etcdctl("put", register, text_of("librarian/data/register")))
os.remove("librarian/data/register")
write("librarian/node.toml", f'{settings}\n[etcd]\nendpoints = ["{ETCD}"]\n')
edit("tenant/cards/librarians/a.toml", "own_register = true", "")


def migrate(to):
    copies = [shutil.copytree(f"{node}/data", f"copies-{to}/{node}") for node in library.servers]
    write("register", must(etcdctl("get", "--print-value-only", register)).data)
    must(run("migrate", "library", *copies, "--register", "register", "-o", to))
    for node in library.all:
        if (done := run("migrate", "node", node, f"{to}/tenant")).code and to == "second" and "register" in done.err:
            verdict(True, "a library that starts, or a refusal", done)
        must(done)
    library.start(*library.all)
    must(run("profile", "update", shutil.copy("registrar.toml", f"{to}.toml"), f"{to}/tenant/roster"))
    return Person(f"{to}.toml", f"state-{to}")


admin = migrate("first")
library.wait(*library.all)
if not CONTROL:
    must(admin("index"))
put_back_the_earlier_files(library)

admin = migrate("second")
got = until(lambda: admin("get", "last.txt"), 30)
verdict(
    got.out == "The last write.\n",
    "the document within 30 s",
    f"exit {got.code}; server-0: {run('node', 'wait', 'server-0', '--for', '1s')}",
)
