"""docs/lost-disks.md: after a loss, an export saves in `older/` a deleted document whose kept version is lost. docs/exports.md and
docs/undoing.md: an upload of an export leaves out what only admins may see, and no reader gets a deleted document. But `older/` had
no mark, so `put` and (with that argument) `sync` of that export gave it to every reader. control: no disk goes back, so it lies in `history/`."""

import os
import sys
from glob import glob

from harness.local import Up
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, need, read, verdict

SECRET = b"The witness lives at 12 Larch Row."
library = Rehearsal(10)
library.put("filed-by-mistake.txt", SECRET)
library.put("ruling.txt", "Judgment for the tenant.")
library.go_back(0 if CONTROL else 7, lambda: library.writer.must("rm", "filed-by-mistake.txt"))
library.wait(*library.all) if CONTROL else library.fates()
exported = library.admin("export", "backup")
holders = [file for file in glob("backup/**", recursive=True) if os.path.isfile(file) and read(file) == SECRET]
print(exported, holders)
need(holders, "the export lacks the deleted document")
library.stop(*library.all)

new = Up(port=13000)
stored = new.writer(next((word for word in sys.argv if word == "sync"), "put"), "backup")
shown = [name for name in new.names() if new.get(name) == SECRET]
verdict(not shown, "no reader gets the deleted document", f"a plain reader gets it as {shown}; {stored}")
