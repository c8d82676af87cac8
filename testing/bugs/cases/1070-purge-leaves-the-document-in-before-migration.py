"""`up` migrates a library of the release before, and keeps the old data in its folder. A document is then purged.
The purge should erase that copy too, or say that it is there. In the control the copy is deleted first, as the guide
asks."""

import os
import shutil
from pathlib import Path

from harness.earlier import unpack
from harness.local import Up
from harness.programs import must
from harness.scene import CONTROL, need, verdict

SECRET, EXPECTED = b"The last write.\n", "no copy, or a purge that names it and does not succeed"
unpack("local")
library = Up()
need(library.reader.must("get", "last.txt").data == SECRET, "the library was not migrated")
if CONTROL:
    shutil.rmtree("library/before-migration")
library.writer.store("later", "The old copy never had this.")
if (purge := library.admin("purge", "later")).code:
    verdict(False, "success for a document that came after the migration", purge)
purge = library.admin("purge", "last.txt")
if purge.code and "migrat" in purge.err:
    verdict(True, EXPECTED, purge)
must(purge)
library.close()
if plain := [path for path in Path("library").rglob("*") if path.is_file() and SECRET in path.read_bytes()]:
    verdict(False, EXPECTED, f"the plain text in {plain[0]}")
verdict(not os.path.exists("library/before-migration"), EXPECTED, sorted(os.listdir("library")))
