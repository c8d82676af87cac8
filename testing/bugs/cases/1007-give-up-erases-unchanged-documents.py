"""Thirty servers go back to last night's copies, and ten are current. Twenty rulings have not changed since the
copies, which hold all of them. Meanwhile a clerk has uploaded 600 notes. docs/lost-disks.md says to give up the
rest, and that a document is `saved` if an earlier version of its stripe has it unchanged. `give-up` calls the
rulings `lost`, `export` calls them missing, and `--yes` erases them from the thirty disks. control: the clerk
uploads only 60 notes. With the argument `purge`, one purge of another document stands for the 600 notes."""

import os
import time

from harness.programs import must, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, sys, verdict, write

library = Rehearsal(40)
rulings = {f"ruling-{n}": f"Judgment number {n}.".encode() for n in range(20)}
for name, text in rulings.items():
    write("rulings/" + name, text)
must(library.writer("put", "rulings"))


def a_days_work():
    if "purge" in sys.argv:
        library.put("note", "A note.")
        return must(library.admin("purge", "note"))
    for batch in range(6):
        for n in range(10 if CONTROL else 100):
            write(f"notes-{batch}/note-{batch}-{n}", f"Note {batch}, {n}.")
        must(library.writer("put", f"notes-{batch}"))
        time.sleep(1)


library.go_back(30, a_days_work)
fates = library.fates()
named = [fates.get(name, "sound") for name in rulings]
library.admin("export", "backup")
exported = sum(os.path.exists("backup/documents/" + name) for name in rulings)
must(until(lambda: library.admin("give-up", "--yes")))
library.wait(*library.all)
readable = sum(library.admin("get", name).data == text for name, text in rulings.items())
verdict(
    readable == exported == 20,
    "all 20 unchanged rulings are exported and saved",
    f"give-up called {named.count('lost')} `lost`; the export has {exported}; {readable} can be read after --yes",
)
