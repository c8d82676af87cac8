"""The librarian can send 100 Mbit/s, and every node is healthy. Two folders are put at once: one of documents of 200 KB, and
one of 1.5 MB. With `short` or `long` only that one is. With `control` the line has no limit."""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

from harness.lines import SLOW_GROUP, slow_sending
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, verdict, write

library = Rehearsal(10 if "pilot" in sys.argv else 40, settings=LONG_DOCUMENTS)
library.stop("librarian")
library.start("librarian", group=SLOW_GROUP)
library.wait("librarian")
for folder, count, size in ("short", 600, 200_000), ("long", 40, 1_500_000):
    for n in range(count):
        write(f"{folder}/{n}", os.urandom(size))
library.put("before", "Affirmed.")
if not CONTROL:
    slow_sending(100)
folders = [word for word in sys.argv if word in ("short", "long")] or ["short", "long"]
puts = list(ThreadPoolExecutor().map(lambda folder: library.writer.on(folder)("put", folder), folders))
said = [
    (
        folder,
        done.code,
        round(done.seconds),
        [line for line in done.err.splitlines() if "kind of file" not in line][-4:],
    )
    for folder, done in zip(folders, puts, strict=True)
]
verdict(not any(done.code for done in puts), "all are stored", said)
