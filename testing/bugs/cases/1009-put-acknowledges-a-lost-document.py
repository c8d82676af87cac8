"""A stripe of three short documents is lost on 17 disks. Their owner puts the folder again, and is told with exit
code 0 that all is stored. Nothing is stored. Later the librarian restarts, and `give-up` deletes all three. The
second put comes from a new device, which sends every file. With the argument `same-device` it comes from the first,
which sends none. With `control` each file has one more byte the second time."""

import os
import time

from harness.programs import Person, must, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, no_scene, sys, verdict, write

library = Rehearsal()
texts = {f"ruling-{number}.txt": f"Judgment number {number}." for number in range(3)}


def save():
    return [write(f"rulings/{name}", text) for name, text in texts.items()]


save()
must(until(lambda: library.writer("put", "rulings")))
time.sleep(2)

hit = library.servers[:17]
library.kill(*hit)
for node in hit:
    for name in os.listdir(f"{node}/data"):
        if name.startswith("piece-"):
            os.remove(f"{node}/data/{name}")
library.start(*hit)
time.sleep(8)
print("after the loss:", before := library.admin("get", "ruling-0.txt"))
if before.code == 0:
    no_scene("the stripe was not lost")

if CONTROL:
    texts = {name: text + "\n" for name, text in texts.items()}
    save()
owner = library.writer if "same-device" in sys.argv else Person("clerk.toml", "state-new")
print("the second put:", again := owner("put", "rulings"))
if again.code:
    verdict(True, "the documents are stored, or the put fails", again)
if (after := until(lambda: library.admin("get", "ruling-0.txt"), 15)).code:
    print("15 s later:", after)
    library.stop("librarian")
    library.start("librarian")
    print("give-up --yes:", until(lambda: library.admin("give-up", "--yes"), 40))
    time.sleep(3)
got = {name: library.admin("get", name) for name in texts}
verdict(
    all(got[name].out == text for name, text in texts.items()),
    "the three documents that put has just acknowledged",
    got,
)
