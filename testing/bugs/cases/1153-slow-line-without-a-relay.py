"""A reader has a line of 2 Mbit/s. Six servers and the relay are down, so it asks the servers itself. Its reads must
complete. With `control` the relay stays up."""

import os

from harness.lines import SLOW_GROUP, slow_calls
from harness.local import Apart
from harness.programs import must
from harness.scene import CONTROL, verdict

library, body = Apart(), os.urandom(5000)
library.writer.store("brief", body)
slow_calls(2000)
library.kill(*library.servers[:6], *library.relays * (not CONTROL))
failures = [done for _ in range(3) if (done := library.reader("get", "brief", group=SLOW_GROUP)).data != body]
must(library.reader("get", "brief"))
verdict(not failures, "3 reads complete with 6 servers down", f"{len(failures)} refused {failures[:1]}")
