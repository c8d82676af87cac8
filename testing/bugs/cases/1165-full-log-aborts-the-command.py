"""The nightly job's standard error goes to a log on a full disk, for which /dev/full stands in, or to a closed pipe.
The commands must end with one of the exit codes of their help, and not abort. With `control` it goes to /dev/null."""

import os
import resource
import signal
import subprocess

from harness.local import Up
from harness.scene import CONTROL, verdict, write

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
library = Up()
for number in range(3000):
    write(f"scans/{number}.txt", f"page {number}")
# This one earns a caution.
write("scans/empty.txt", "")
reading, closed = os.pipe()
os.close(reading)
full = os.open("/dev/full", os.O_WRONLY)
ended = {}
for title, log, words in [
    ("import", full, ["import", "scans", "--prefix", "a/"]),
    ("import into a closed pipe", closed, ["import", "scans", "--prefix", "b/"]),
    ("sync", full, ["sync", "scans", "--prefix", "c/"]),
    ("put of one file", full, ["put", "scans/1.txt"]),
    ("get of a missing name", full, ["get", "missing"]),
]:
    ran = subprocess.run(
        library.writer.words(*words),
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL if CONTROL else log,
        timeout=100,
    )
    ended[title] = ran.returncode
print("of 3001 files the two imports stored", [len(library.names(prefix)) for prefix in ("a/", "b/")])
is_right = all(code in range(9) or "pipe" in title and code == -signal.SIGPIPE for title, code in ended.items())
verdict(is_right, "exit codes from 0 to 8", f"{ended}, where -6 is an abort")
