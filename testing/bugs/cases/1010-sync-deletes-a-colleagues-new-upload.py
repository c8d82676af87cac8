"""While `sync --delete` is still reading its folder, a colleague uploads a document under the same prefix.
docs/syncing.md: "A document that somebody writes while it runs is not deleted." A pause of the sync stands in for a
slow network drive. With `control` the upload comes just after the folder has been read."""

import os
import signal
import subprocess

from harness.local import Up
from harness.programs import open_files, spawn
from harness.scene import CONTROL, missed_the_moment, need, verdict, write

library = Up()
for number in range(30):
    write(f"briefs/{number}.txt", f"brief {number}")
# These only make the folder take a moment to read.
for number in range(20000):
    os.makedirs(f"briefs/matters/{number // 100}/{number}")
library.writer.must("sync", "briefs", "--prefix", "briefs/", "--delete")
write("briefs/new.txt", "one new file for tonight")
write("urgent.txt", "a colleague's motion")

sync = spawn(
    library.writer.words("sync", "briefs", "--prefix", "briefs/", "--delete"),
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
)


def is_reading():
    return any("/briefs/matters" in path for path in open_files(sync))


while not is_reading():
    if sync.poll() is not None:
        missed_the_moment("the sync ended before it was seen to read its folder")
if CONTROL:
    while library.get("briefs/new.txt") is None:
        need(sync.poll() is None, "the sync ended too soon")
sync.send_signal(signal.SIGSTOP)
library.writer.on("colleague").must("put", "urgent.txt", "--name", "briefs/urgent.txt")
need(library.get("briefs/urgent.txt") == b"a colleague's motion", "the upload cannot be read")
sync.send_signal(signal.SIGCONT)
print(sync.communicate(timeout=120)[0].decode().strip())
held = library.get("briefs/urgent.txt")
verdict(
    held is not None,
    "briefs/urgent.txt, acknowledged while the sync ran, is still there",
    f"sync exited with {sync.returncode}, and it is {'there' if held else 'gone'}",
)
