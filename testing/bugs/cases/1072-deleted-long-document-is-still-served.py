"""A reader begins a long retrieval, and is suspended when it has fetched little. The document is deleted. The reader
resumes 15 s after the acknowledgment, and the servers send it all the rest. docs/undoing.md: "After 8 s no query can
reach it." With `control` the document is purged instead."""

import os
import re
import signal
import time

from harness.local import Up
from harness.programs import connections_of, must, spawn
from harness.scene import CONTROL, NEW, missed_the_moment, no_scene, read, verdict, write

library = Up("--long-documents")
record = os.urandom(60 << 20)
must(library.writer("put", write("record.bin", record)))
reader = spawn(
    [NEW, "--profile", "library/reader.toml", "--state", "state", "get", "--long=256", "record.bin", "-o", "copy"],
    "get.log",
)


def received():
    return sum(map(int, re.findall(r"bytes_received:(\d+)", " ".join(connections_of(reader)))))


# The whole download takes under a second, and so can a look at it. So the reader runs only between looks,
# until it is surely among the ranges.
reader.send_signal(signal.SIGSTOP)
while received() < 3_000_000:
    if reader.poll() is not None:
        no_scene(read("get.log")) if reader.returncode else missed_the_moment("the read was over")
    reader.send_signal(signal.SIGCONT)
    time.sleep(0.02)
    reader.send_signal(signal.SIGSTOP)
began = time.time()
# A reader that has everything closes its connections, which would then count as no bytes.
if not received():
    missed_the_moment("the reader had hung up")
must(library.admin("purge", "record.bin") if CONTROL else library.writer("rm", "record.bin"))
time.sleep(max(0, began + 16 - time.time()))
had = received()
if had > len(record) * 3 // 4:
    missed_the_moment(f"the reader already had {had} bytes")
reader.send_signal(signal.SIGCONT)
code = reader.wait(120)
is_whole = code == 0 and read("copy") == record
verdict(
    not is_whole,
    "no bytes from 8 s after the deletion",
    f"{had >> 20} MB had come by 15 s after it, and then exit {code} with {'all 60 MB' if is_whole else read('get.log')}",
)
