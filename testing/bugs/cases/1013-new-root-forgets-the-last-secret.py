"""`replace-root --stolen` collects the thief's secrets, and then asks for the new passphrase. While that is typed,
the thief publishes a roster with a further secret, and an honest clerk's upload is acknowledged under it. The
command ends with 0. That upload is then gone for good: `get` fails its verification, `ls` leaves it out, and
`export` and `salvage` fail. The prompt is played by a named pipe in LANTERNFOLD_PASSPHRASE_FILE. With `control`, the
thief and the clerk do the same just before the command begins."""

import os
import shutil
import signal
import subprocess

from harness.programs import must, run, spawn, until
from harness.rehearsal import RECOVERY, Rehearsal
from harness.scene import CONTROL, NEW, no_scene, verdict

library = Rehearsal()
must(library.writer.put("earlier.txt", "From before the theft."))
shutil.copytree("tenant", "thief")


def thief_and_clerk():
    library.publish_a_new_secret("thief")
    print("the clerk:", must(library.writer.put("meanwhile.txt", "Acknowledged meanwhile.")))


if CONTROL:
    thief_and_clerk()
os.mkfifo("prompt")
replace = ["tenant", "replace-root", "--stolen", *RECOVERY]
asks = dict(os.environ, LANTERNFOLD_PASSPHRASE_FILE="prompt")
command = spawn([NEW, *replace], env=asks, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
signal.signal(signal.SIGALRM, lambda *_: no_scene("the command never asked for a passphrase"))
signal.alarm(60)
with open("prompt", "w") as prompt:
    signal.alarm(0)
    if not CONTROL:
        thief_and_clerk()
    prompt.write(os.environ["LANTERNFOLD_PASSPHRASE"] + "\n")
said = command.communicate()[0]
print(f"replace-root, exit {command.returncode}:", " | ".join(said.strip().splitlines()))
if command.returncode != 0:
    print("repeated:", must(run(*replace)))
must(until(lambda: run("recover-register", "librarian")))

ran = until(lambda: library.writer.on("new")("get", "meanwhile.txt"), 8)
print("ls:", library.admin("ls"))
print("export:", library.admin("export", "exported"))
library.stop("librarian")
library.start("librarian")
print("a put after the librarian's restart:", until(lambda: library.writer.put("later.txt", "Later."), 8))
if ran.code != 0:
    print("replace-root once more:", run(*replace).code, "and then get:", library.writer("get", "meanwhile.txt"))
library.stop(*library.servers)
print(
    "salvage:", run("salvage", *[f"{name}/data" for name in library.servers], "--recovery", *RECOVERY, "-o", "salvaged")
)
verdict(ran.out == "Acknowledged meanwhile.", "the acknowledged upload after replace-root", ran)
