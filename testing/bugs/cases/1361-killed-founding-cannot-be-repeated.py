"""`tenant sign --from backup` is killed (by strace) just before it puts `tenant/roster` in place. Repeating it, or
`tenant sign`, must give a roster. With `control` it is killed one rename earlier."""

import os
import subprocess

from harness.programs import must, run
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, NEW, no_scene, verdict

os.mkdir("first")
os.chdir("first")
first = Rehearsal(10)
first.put("ruling.txt", "Affirmed.")
must(first.admin("export", "../backup"))
first.stop(*first.all)
os.chdir("..")

Rehearsal(10, begin=False)
strace = [
    "strace",
    "-f",
    "-qq",
    "-o",
    "/dev/null",
    "-e",
    "trace=rename",
    "-e",
    f"inject=rename:signal=KILL:when={2 if CONTROL else 3}",
]
if subprocess.run([*strace, NEW, "tenant", "sign", "--from", "backup"], capture_output=True).returncode == 0:
    no_scene("it was not killed")
said = [run("tenant", *words.split()) for words in ("sign --from backup", "sign")]
verdict(
    os.path.exists("tenant/roster"),
    "a roster",
    [(done.code, done.err.splitlines()[-1:]) for done in said if done.code] or "a roster",
)
