"""An editor has moved a file aside to save it. It moves the new one in when `sync --delete` has passed its folder for the second
time, and is still reading the rest. A pause of the sync stands in for a slow drive. With `control` the save is over before it begins."""

import ctypes
import itertools
import os
import select
import signal
import struct

from harness.local import Up
from harness.programs import spawn
from harness.scene import CONTROL, missed_the_moment, need, text_of, verdict, write

IN_OPEN = 0x20

library = Up()
for number in range(30):
    write(f"briefs/current/{number}.txt", f"brief {number}")
# These only make the rest of the folder take a moment to read.
for number in range(5000):
    os.makedirs(f"briefs/matters/{number // 100}/{number}")
os.makedirs("briefs/zoning")
words = "sync", "briefs", "--delete", "--exclude", "*.bak"
library.writer.must(*words)
os.remove("briefs/current/8.txt")
os.rename("briefs/current/7.txt", "briefs/current/7.txt.bak")
if CONTROL:
    write("briefs/current/7.txt", "brief 7, corrected")

# The system keeps these events, so none is missed on a busy machine.
libc = ctypes.CDLL(None)
events, opened = libc.inotify_init(), list[int]()
for folder in b"briefs/matters/0/0", b"briefs/zoning":
    need(libc.inotify_add_watch(events, folder, IN_OPEN) > 0, "the folder cannot be watched")


def passes(seconds: float) -> int:
    """How often a reading has come to the first of the matters, or to the folder after them."""
    if select.select([events], [], [], seconds)[0]:
        opened.extend(watch for watch, *_ in struct.iter_unpack("iIII", os.read(events, 4096)))
    return len(list(itertools.groupby(opened)))


sync = spawn(library.writer.words(*words), "sync.log")
while True:
    has_ended = sync.poll() is not None
    if passes(1) >= 3:
        break
    need(not has_ended, "the sync did not read its folder twice")
sync.send_signal(signal.SIGSTOP)
if not CONTROL:
    write("briefs/current/7.txt", "brief 7, corrected")
is_late = passes(0) > 3
sync.send_signal(signal.SIGCONT)
need(sync.wait() == 0, text_of("sync.log"))
if is_late:
    missed_the_moment("the second reading was over")
held = [library.get(f"current/{number}.txt") is not None for number in (7, 8)]
verdict(held == [True, False], "only the document whose file is gone is deleted", text_of("sync.log"))
