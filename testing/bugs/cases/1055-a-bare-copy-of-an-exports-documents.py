"""A collection's `documents/` is copied out of an export, and the copy is given to `put`. A reader who is no member must
not get them. With `control` the folder above it is copied too."""

import glob
import shutil

from harness.local import Up
from harness.scene import CONTROL, verdict

library = Up("--collections", "A")
library.person("writer-A").store("advice.txt", "Privileged advice.", "--collection", "A")
library.admin.must("export", "backup")
(folder,) = glob.glob("backup/collections/*/")
done = library.writer("put", shutil.copytree(folder if CONTROL else f"{folder}documents", "copy"))
leaked = [name for name in library.names() if "advice" in name]
verdict(not leaked, "a reader who is no member finds nothing of the collection", f"{leaked}, after {done}")
