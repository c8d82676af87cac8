"""Six servers are down, and a document of 1,000 slots is being put. A seventh goes. The command must end within 5 s.
With `control` the seventh goes just before the command begins."""

import os
import time

from harness.local import Apart
from harness.programs import spawn
from harness.scene import CONTROL, missed_the_moment, need, verdict, wait_for, write

SLOT, LIMIT = 65536, 5
library = Apart("--slot-bytes", SLOT, "--long-documents")
library.kill(*library.servers[: 6 + CONTROL])
seventh, witness = library.servers[6:8]
put = spawn(library.writer.words("put", write("exhibit.bin", os.urandom(1000 * SLOT))))
if not CONTROL:
    need(wait_for(lambda: len(library.files(witness, "volume-")) >= 8, 60, 0.005), "no chunk arrived")
    library.kill(seventh)
began = time.time()
if put.wait(120) == 0:
    missed_the_moment("the upload ended too soon")
took = time.time() - began
need(put.returncode in (4, 7), f"it exited with {put.returncode}")
verdict(took <= LIMIT, f"a refusal within {LIMIT} s of the outage", f"exit code {put.returncode} after {took:.1f} s")
