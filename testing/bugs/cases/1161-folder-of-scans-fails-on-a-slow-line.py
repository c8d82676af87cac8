"""The librarian has a line of 50 Mbit/s. A folder of 12 documents of 3.9 MB is refused, unless chance spreads it
over several commits. So it is put up to three times, with other bytes each time. With `control` they are put one at
a time."""

import os

from harness.lines import SLOW_GROUP, slow_sending
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, verdict, write

slow_sending(50)
library = Rehearsal(settings=LONG_DOCUMENTS)
library.stop("librarian")
library.start("librarian", group=SLOW_GROUP)
library.wait("librarian")

for attempt in range(1, 4):
    scans = [write(f"scans/{number}.bin", os.urandom(3_900_000)) for number in range(12)]
    for path in scans if CONTROL else ["scans"]:
        if (done := library.writer("put", path)).code:
            verdict(False, "every put succeeds", f"exit {done.code} in round {attempt}: {done.err.splitlines()[0]}")
verdict(True, "every put succeeds", "that")
