"""A program holds the ETag of a write that is then declared lost. Snapshots' numbers are used again. A colleague
writes the name after the loss, and the program's PUT with the old ETag overwrites that with 200. With `control` the
program holds the ETag from before the backup."""

import os
import shutil

from harness.clients import room
from harness.programs import Person, end, must, run, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, no_scene, verdict, write

library = Rehearsal(10)
api = room(Person("clerk.toml", "state-room"))
first = api("PUT", "notes.txt", b"first")
library.stop(*library.all)
for node in library.servers:
    shutil.copytree(f"{node}/data", f"{node}/copy")
library.start(*library.all)
library.wait(*library.all)
for number in range(5):
    library.put(f"lost-{number}", "lost")
second = api("PUT", "notes.txt", b"second")
if (first[0], second[0]) != (200, 200):
    no_scene((first, second))
end(api.process)

library.stop(*library.all)
for node in library.servers:
    shutil.rmtree(f"{node}/data")
    os.rename(f"{node}/copy", f"{node}/data")
library.start(*library.all)
must(until(lambda: run("tenant", "declare-loss")))
must(until(lambda: run("recover-register", "librarian")))
library.wait(*library.all)

colleague = Person("clerk.toml", "state-colleague")
must(until(lambda: colleague("put", write("notes.txt", "the colleague's work"))))
for number in range(8):
    must(colleague("put", write(f"later-{number}", "later")))
owner = Person("clerk.toml", "state-room")
print("the owner's device:", owner("get", "later-0"))
print("accept-loss:", must(owner("accept-loss")))
api, tag = room(Person("clerk.toml", "state-room")), (first if CONTROL else second)[1]
status = api("PUT", "notes.txt", b"second, amended", tag)[0]
held = must(colleague("get", "notes.txt")).out
verdict(
    held == "the colleague's work",
    f"412 for the ETag {tag}, since the name was written after it",
    f"{status}, and the name holds {held!r}",
)
