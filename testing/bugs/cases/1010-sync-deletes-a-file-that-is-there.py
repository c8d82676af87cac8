"""An editor saves a file by moving the old one aside and moving the new one in. `sync --delete` lists that folder in
between. It deletes the document, although the file is back before it has contacted the library. A pause of the sync
stands in for a slow drive. With `control` the save is over before the sync begins."""

import os
import signal
import time

from harness.local import Up
from harness.programs import must, open_files, spawn
from harness.scene import CONTROL, NEW, missed_the_moment, text_of, verdict, write

library = Up()
for number in range(30):
    write(f"briefs/current/{number}.txt", f"brief {number}")
# These only make the rest of the folder take a moment to read.
for number in range(20000):
    os.makedirs(f"briefs/matters/{number // 100}/{number}")
words = ["sync", "briefs", "--delete", "--exclude", "*.bak", "--exclude", "*.new"]
must(library.writer(*words))

path = "briefs/current/7.txt"
write(path + ".new", "brief 7, corrected")
os.rename(path, path + ".bak")
if CONTROL:
    os.rename(path + ".new", path)
began = time.monotonic()
sync = spawn([NEW, "--profile", "library/writer.toml", "--state", "library.writer", *words], "sync.log")
while not any("/briefs/matters" in file for file in open_files(sync)):
    if sync.poll() is not None:
        missed_the_moment("the sync ended before it was seen to read its folder")
sync.send_signal(signal.SIGSTOP)
if not CONTROL:
    os.rename(path + ".new", path)
# The second reading begins a second after the first has ended.
if time.monotonic() - began >= 1:
    missed_the_moment("the pause may have come after the first reading")
time.sleep(1)
sync.send_signal(signal.SIGCONT)
print(f"sync exited with {sync.wait()}:", text_of("sync.log").strip())
held = library.reader("get", "current/7.txt")
verdict(
    held.code == 0,
    "a document whose file is there stays",
    f"sync exited with {sync.returncode}, and get gives [{held}]",
)
