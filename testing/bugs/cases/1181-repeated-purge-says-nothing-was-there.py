"""A purge exits with 4, since a seventh server goes down while it waits, and asks to be repeated. The repeat exits
with 3, as for a misspelt name. So no purge of that document ever succeeds. With `control` six servers go down."""

import time

from harness.programs import spawn
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, NEW, no_scene, read, text_of, verdict, write

library = Rehearsal()
library.put("sealed.txt", "Under seal.")
purge = spawn(
    [NEW, "--profile", "registrar.toml", "--state", "state-registrar", "purge", "sealed.txt"], write("purge.log", "")
)
while b"neither retrieved" not in read("purge.log"):
    time.sleep(0.1) if purge.poll() is None else no_scene(read("purge.log"))
time.sleep(5)
down = library.servers[: 6 if CONTROL else 7]
library.stop(*down)
codes = [purge.wait(100)]
print("the first purge:", codes, text_of("purge.log").splitlines()[-1])
library.start(*down)
library.wait(*down)
if codes != [0]:
    print("the repeat:", again := library.admin("purge", "sealed.txt"))
    codes.append(again.code)
verdict(codes[-1] == 0, "exit code 0 in the end, for a name that was there", codes)
