"""Every node is up. A writer's line carries 750 kbit/s up. A document of 7 MB would take 80 s. It can never be
stored: the librarian hangs up after 60 s although bytes keep coming, and `put` says that no librarian can be
reached. With `control` the line carries 1,200 kbit/s."""

import os
import time

from harness.lines import SLOW_GROUP, slow_calls
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, verdict, write

KILOBITS = 1200 if CONTROL else 750
slow_calls(KILOBITS, max(64_000, KILOBITS * 10))
library = Rehearsal(settings=LONG_DOCUMENTS)
os.setgid(SLOW_GROUP)  # what is started from here on sends to the nodes over that line

library.put("note.txt", "A short one is stored.")
began = time.time()
done = library.writer("put", write("scan.bin", os.urandom(7_000_000)))
verdict(done.code == 0, "it is stored", f"after {time.time() - began:.0f} s, {done}")
