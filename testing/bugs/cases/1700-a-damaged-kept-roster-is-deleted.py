"""An older roster that servers keep for its keys has a sector of zeros on three of them, while they run. They must mend it from
the others. control: it is the newest."""

import os

from harness.programs import do
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, need, read, verdict, wait_for

library = Rehearsal(10)
for who in ("ada", "bob", "cy"):
    library.issue(who)
    do("tenant", "revoke", who)
    library.put(who, "Reversed.")
name = "keys-4" if CONTROL else "keys-3"
need(wait_for(lambda: all({"keys-3", "keys-4"} <= library.files(it) for it in library.servers), 60), "too few are kept")
sound, paths = read(f"server-9/data/{name}"), [f"{server}/data/{name}" for server in library.servers[:3]]
for path in paths:
    with open(path, "r+b") as file:
        file.seek(512)
        file.write(bytes(512))


def are_sound() -> list[bool]:
    return [os.path.exists(path) and read(path) == sound for path in paths]


verdict(wait_for(lambda: all(are_sound()), 120), f"{name} is mended", are_sound())
