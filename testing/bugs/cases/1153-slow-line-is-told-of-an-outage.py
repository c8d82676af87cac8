"""Every node is up. A reader has a line of 250 kbit/s, twice the slowest that the reader allows for. Its reads must
complete. With `control` the line carries 1 Mbit/s."""

import os

from harness.lines import SLOW_GROUP, slow_calls
from harness.local import Up
from harness.programs import must
from harness.scene import CONTROL, verdict

library, body = Up(), os.urandom(5000)
library.writer.store("brief", body)
slow_calls(1000 if CONTROL else 250)
failures = [done for _ in range(3) if (done := library.reader("get", "brief", group=SLOW_GROUP)).data != body]
must(library.reader("get", "brief"))
verdict(not failures, "3 reads complete with every node up", f"{len(failures)} refused {failures[:1]}")
