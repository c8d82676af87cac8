"""A member is removed, which sends the collection's long document again. Thirty disks then go back to last night's copies,
which hold that very document. `export` must have it, and `give-up` must call it `saved`. control: the keys only turn.
With `none` the library keeps no versions, and with `chunks` the document is sent in several."""

import os
import sys
from glob import glob

from harness.programs import do, must, until
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, read, verdict

SIZE = 7_000_000 if "chunks" in sys.argv else 600_000
keeping = [("restore_days = 30", "restore_days = 0")] * ("none" in sys.argv)
library = Rehearsal(40, settings=LONG_DOCUMENTS + keeping)
housing, admin, bundle = ("--collection", "Housing"), library.admin, os.urandom(SIZE)
library.issue("ada")
for words in ("create Housing", "add Housing clerk --write", "add Housing ada"):
    do("tenant", "collection", *words.split())
library.put("bundle", bundle, *housing)


def a_days_work():
    do("tenant", *("turn-keys" if CONTROL else "collection remove Housing ada").split())
    library.put("note.txt", "A note.", *housing)


library.go_back(30, a_days_work)
fate = library.fates().get("bundle", "sound")
print("export:", admin("export", "backup"))
exported = [path for path in glob("backup/**/bundle", recursive=True) if "older" not in path]
is_exported = [read(path) for path in exported] == [bundle]
print("give-up:", must(until(lambda: admin("give-up", "--yes"))))
library.wait(*library.all)
got = admin("get", "--long=64" if "chunks" in sys.argv else "--long", "bundle", *housing)
outcome = is_exported, fate, got.data == bundle
verdict(outcome == (True, "saved", True), "the unchanged document is exported, saved and read", outcome)
