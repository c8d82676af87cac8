"""`up` migrates a library of the release before, and keeps the old data in its folder. A document is then purged.
The purge should erase that copy too, or say that it is there. In the control the copy is deleted first, as the guide
asks."""

import os
import shutil
from pathlib import Path

from harness.local import Up
from harness.programs import must, until
from harness.scene import CONTROL, OLD, need, verdict

SECRET, EXPECTED = b"The sealed testimony.", "no copy, or a purge that names it and does not succeed"
library = Up(program=OLD)
library.writer.on("old").store("sealed", SECRET)
library.close()
library = Up()
need(library.reader.must("get", "sealed").data == SECRET, "the library was not migrated")
if CONTROL:
    shutil.rmtree("library/before-migration")
library.writer.store("later", "The old copy never had this.")
if (purge := library.admin("purge", "later")).code:
    verdict(False, "success for a document that came after the migration", purge)
purge = library.admin("purge", "sealed")
if purge.code and "migrat" in purge.err:
    verdict(True, EXPECTED, purge)
must(purge)
library.close()
if plain := [path for path in Path("library").rglob("*") if path.is_file() and SECRET in path.read_bytes()]:
    verdict(False, EXPECTED, f"the plain text in {plain[0]}")
if not os.path.exists("library/before-migration"):
    verdict(True, EXPECTED, "no copy")
os.rename("library", "new")
os.rename("new/before-migration", "library")
old = Up(program=OLD).reader.on("old")
got = until(lambda: old("get", "sealed"), 15)
verdict(not got.data, EXPECTED, f"from the old program {got}")
