"""A routine `replace-root` waits for its passphrase. Meanwhile a second copy of the tenant's folder revokes one
person, and removes another from a collection. Both commands succeed. So does `replace-root`, without a word of them.
Both people then read what is written afterwards. A named pipe in LANTERNFOLD_PASSPHRASE_FILE plays the prompt. With
`control` the two commands come just before `replace-root`, which then refuses."""

import contextlib
import os
import shutil
import time

from harness.programs import Person, must, run, spawn
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, NEW, no_scene, text_of, verdict

HOUSING = ("--collection", "Housing")
library = Rehearsal()
for name in ("revoked", "removed"):
    must(run("tenant", "issue", name, "--role", "reader", "-o", name + ".toml"))
revoked, removed = (Person(f"{name}.toml", f"state-{name}") for name in ("revoked", "removed"))
must(run("tenant", "collection", "create", "Housing"))
must(run("tenant", "collection", "add", "Housing", "removed"))
must(run("tenant", "collection", "add", "Housing", "clerk", "--write"))
shutil.copytree("tenant", "second")


def shut_out():
    must(run("tenant", "--dir", "second", "collection", "remove", "Housing", "removed"))
    must(run("tenant", "--dir", "second", "revoke", "revoked"))
    library.put("between.txt", "between", *HOUSING)
    codes = revoked("get", "between.txt").code, removed("get", "between.txt", *HOUSING).code
    if codes != (6, 6):
        no_scene(f"they were not shut out: {codes}")


if CONTROL:
    shut_out()
os.mkfifo("prompt")
command = spawn(
    [NEW, "tenant", "replace-root", "tenant-recovery/1.toml", "tenant-recovery/2.toml"],
    "replace.log",
    env=dict(os.environ, LANTERNFOLD_PASSPHRASE_FILE="prompt"),
)
prompt = None
while prompt is None and command.poll() is None:
    with contextlib.suppress(OSError):
        prompt = os.open("prompt", os.O_WRONLY | os.O_NONBLOCK)
    time.sleep(0.05)
if prompt is not None:
    if not CONTROL:
        shut_out()
    os.write(prompt, os.environ["LANTERNFOLD_PASSPHRASE"].encode() + b"\n")
    os.close(prompt)
elif not CONTROL:
    no_scene("the command never asked for a passphrase")
print(f"replace-root exited with {command.wait(90)}:", text_of("replace.log").strip())

library.put("ruling.txt", "written afterwards", "--everybody")
library.put("offer.txt", "written afterwards", *HOUSING)
got = revoked("get", "ruling.txt"), removed("get", "offer.txt", *HOUSING)
verdict(all(one.code for one in got), "both stay shut out", f"the revoked reads [{got[0]}], and the removed [{got[1]}]")
