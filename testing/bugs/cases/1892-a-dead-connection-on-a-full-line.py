"""The relay and six servers are paused, and a reader's line of 2 Mbit/s now and then loses a connection without a word.
Each of eight plain reads, which usually take 15 s, must complete within 90 s. With `control` the line loses none."""

import os
import signal

from harness.lines import SLOW_GROUP, slow_calls
from harness.local import Apart
from harness.scene import CONTROL, verdict

library = Apart()
library.writer.store("brief", os.urandom(5000))
library.reader.must("get", "brief")
slow_calls(2000, loses_connections=not CONTROL)
library.send(signal.SIGSTOP, *library.relays, *library.servers[:6])
for _ in range(8):
    if (got := library.reader("get", "brief", "-o", "out", group=SLOW_GROUP, patience=90)).code:
        break
verdict(got.code == 0, "every read completes within 90 s", got)
