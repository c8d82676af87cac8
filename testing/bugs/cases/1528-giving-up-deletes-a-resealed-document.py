"""A member is removed, which sends the collection's long document again. Thirty disks then go back to last night's copies,
which hold that very document. `export` must have it, and `give-up` must call it `saved`. control: the keys only turn.
With `none` the library keeps no versions, and with `chunks` the document is sent in several. With `pdf` it has a text, which
must be saved too."""

import os
import sys
from glob import glob

from harness.documents import long_pdf
from harness.programs import do, must, until
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, read, verdict

SIZE = 7_000_000 if "chunks" in sys.argv else 600_000
IS_PDF = "pdf" in sys.argv
NAME = "bundle.pdf" if IS_PDF else "bundle"
keeping = [("restore_days = 30", "restore_days = 0")] * ("none" in sys.argv)
library = Rehearsal(40, settings=LONG_DOCUMENTS + keeping)
housing, admin, bundle = ("--collection", "Housing"), library.admin, long_pdf() if IS_PDF else os.urandom(SIZE)
library.issue("ada")
for words in ("create Housing", "add Housing clerk --write", "add Housing ada"):
    do("tenant", "collection", *words.split())
library.put(NAME, bundle, *housing)
text = admin.must("get", f"{NAME}.txt", *housing).data if IS_PDF else None


def a_days_work():
    do("tenant", *("turn-keys" if CONTROL else "collection remove Housing ada").split())
    library.put("note.txt", "A note.", *housing)


library.go_back(30, a_days_work)
fate = library.fates().get(NAME, "sound")
print("export:", admin("export", "backup"))
exported = [path for path in glob(f"backup/**/{NAME}", recursive=True) if "older" not in path]
is_exported = [read(path) for path in exported] == [bundle]
print("give-up:", must(until(lambda: admin("give-up", "--yes"))))
library.wait(*library.all)
got = admin("get", "--long=64" if "chunks" in sys.argv else "--long", NAME, *housing)
has_text = not IS_PDF or admin("get", f"{NAME}.txt", *housing).data == text
outcome = is_exported, fate, got.data == bundle, has_text
verdict(outcome == (True, "saved", True, True), "the unchanged document is exported, saved and read", outcome)
