"""Somebody who can write to a backup adds a ruling to it: in a folder beside the export, with a link in `documents/`. The index
and its hash are untouched. `put --details` must name the file, leave it out and exit with 2. control: the folder is no link."""

import os

from harness.local import Up
from harness.scene import CONTROL, verdict, write

library = Up()
library.writer.store("ash.txt", "Affirmed.")
library.admin.must("export", "backups/monday")
write(f"backups/{'monday/documents/2026' if CONTROL else '.kept'}/elm.txt", "Forged.")
if not CONTROL:
    os.symlink("../../.kept", "backups/monday/documents/2026")
done = library.writer("put", "backups/monday/documents", "--details", "backups/monday/index.jsonl")
got = library.get("2026/elm.txt")
verdict(got is None and done.code == 2, "it is left out, with exit code 2", f"get gives {got}; {done}")
