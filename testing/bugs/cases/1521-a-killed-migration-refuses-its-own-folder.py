"""`migrate library` is killed as soon as its folder has a file, and is repeated. With `control` it is not killed."""

import os

from harness.earlier import Earlier
from harness.programs import run, spawn
from harness.scene import CONTROL, NEW, missed_the_moment, verdict

library = Earlier()
disks = [f"{node}/data" for node in library.servers]
words = ["migrate", "library", *disks, "--register", "librarian/data/register", "-o", "moved"]
os.mkdir("moved")
if not CONTROL:
    first = spawn([NEW, *words], "first.log")
    while first.poll() is None and not os.listdir("moved"):
        pass
    first.kill()
    first.wait()
    print("it left:", left := sorted(os.listdir("moved")))
    if left == ["export", "tenant"]:
        missed_the_moment("it had ended")
again = run(*words)
verdict(again.code == 0, "the command can be repeated", again)
