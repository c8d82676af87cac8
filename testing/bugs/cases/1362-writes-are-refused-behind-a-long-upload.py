"""Every node is up. A clerk has the README's line, with 20 Mbit/s up. While a long document of hers is on its way,
her other writes are refused, since "no librarian can be reached". Her reading room gets one scan of 30 MB, and 3 s
later a note of 6 bytes. With `folder` it is `put` of a folder of 20 files of 2 MB instead, up to three times. With
`control` the same files go over the same line, one after the other."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.clients import room
from harness.lines import SLOW_GROUP, slow_calls
from harness.programs import Person
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, sys, verdict, write

KILOBITS = 20000
slow_calls(KILOBITS, max(64_000, KILOBITS * 10))
library = Rehearsal(settings=LONG_DOCUMENTS)
os.setgid(SLOW_GROUP)  # what is started from here on sends to the nodes over that line

if "folder" in sys.argv[1:]:
    for _attempt in range(1 if CONTROL else 3):
        scans = [write(f"scans/{number}.bin", os.urandom(2_000_000)) for number in range(20)]
        for path in scans if CONTROL else ["scans"]:
            if (done := library.writer("put", path)).code:
                verdict(
                    False,
                    "every file is stored",
                    f"exit {done.code}: {[row for row in done.err.splitlines() if 'kind of file' not in row]}",
                )
    verdict(True, "every file is stored", "that")

call = room(Person("clerk.toml", "state-room"))
scan = ThreadPoolExecutor().submit(call, "PUT", "scan.bin", os.urandom(30_000_000))
scan.result() if CONTROL else time.sleep(3)
status, _, said = call("PUT", "note.txt", b"A note")
verdict(
    status == 200 and scan.result()[0] == 200,
    "both are stored",
    f"{scan.result()[0]} for the scan, and {status} for the note: {said.decode()}",
)
