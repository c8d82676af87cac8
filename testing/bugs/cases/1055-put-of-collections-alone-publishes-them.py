"""A whole export's `collections/` is copied elsewhere, as when a backup is brought back in parts, and given to
`put`. A reader who is no member must not get its documents. The control puts it from where it lies in the export."""

import shutil

from harness.local import Up
from harness.scene import CONTROL, verdict

library = Up("--collections", "A")
library.person("writer-A").store("advice.txt", "Privileged advice.", "--collection", "A")
library.admin.must("export", "backup")
folder = "backup/collections" if CONTROL else shutil.copytree("backup/collections", "fetched/collections")
done = library.writer("put", folder)
leaked = [name for name in library.names() if b"Privileged" in library.get(name)]
verdict(not leaked, "a reader who is no member reads nothing of the collection", f"{leaked}, after {done}")
