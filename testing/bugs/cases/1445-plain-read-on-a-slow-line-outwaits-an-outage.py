"""Seven servers are paused and the relay is down. A plain read that then begins on a line of 2 Mbit/s must be refused
within 30 s. With `control` the line is quick."""

import signal

from harness.lines import SLOW_GROUP, slow_calls
from harness.local import Apart
from harness.scene import CONTROL, need, verdict, wait_for

LIMIT = 30
library = Apart()
library.writer.store("brief", "Reversed.")
library.reader.must("get", "brief")
library.send(signal.SIGSTOP, *library.servers[:7])
need(wait_for(lambda: library.reader("get", "brief").code == 4, 30), "there is no outage")
library.kill(*library.relays)
if not CONTROL:
    slow_calls(2000)
done = library.reader("get", "brief", group=SLOW_GROUP, patience=3 * LIMIT)
verdict(done.code == 4 and done.seconds <= LIMIT, f"a refusal within {LIMIT} s", f"after {done.seconds:.0f} s, {done}")
