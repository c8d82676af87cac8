"""An office replaces a sealed filing's file with its usual slip, syncs, and purges the name. Later it does the same
with another filing. The control gives that one a slip with other words."""

from harness.local import Up
from harness.scene import CONTROL, verdict, write

library = Up()
for name in ("first", "second"):
    write(f"drive/{name}.txt", f"The {name} secret.")
library.writer.must("sync", "drive")
write("drive/first.txt", "Sealed by order.")
library.writer.must("sync", "drive")
library.admin.must("purge", "first.txt")
write("drive/second.txt", "Sealed." if CONTROL else "Sealed by order.")
done = library.writer("sync", "drive")
verdict(done.code or b"secret" not in library.get("second.txt"), "the slip is stored, or a failure", done)
