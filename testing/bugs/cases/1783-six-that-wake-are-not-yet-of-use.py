"""Six servers are paused through an import. They resume on a busy machine, which gives them a fortieth of a processor, and
six others are killed at once. No more than six are ever down, so a read must complete. With `control` the others go only
once the six have been running for 40 s."""

import signal
import time

from harness.clients import store
from harness.documents import fillers
from harness.lines import in_background
from harness.local import Apart
from harness.scene import CONTROL, verdict

library = Apart("--slot-bytes", 16384)
library.writer.store("brief", b"The notice was void.")
sleepers, others = library.servers[:6], library.servers[6:12]
library.send(signal.SIGSTOP, *sleepers)
store(library.writer, fillers(20000, 20))


def starve():
    while True:
        library.send(signal.SIGCONT, *sleepers)
        time.sleep(0.005)
        library.send(signal.SIGSTOP, *sleepers)
        time.sleep(0.195)


in_background(starve)
time.sleep(40 if CONTROL else 0.1)
library.kill(*others)
done = library.reader("get", "brief")
verdict(done.code == 0, "the read completes", done)
