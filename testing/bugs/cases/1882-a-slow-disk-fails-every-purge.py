"""One server's disk takes 2.5 s for each fsync. It keeps up, and erases its pieces. The purge must end with 0, as it did.
control: its disk takes 0.5 s."""

import time

from harness.programs import spawn
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict

library = Rehearsal(10)
library.put("sealed.txt", "Under seal.")
time.sleep(2)
delay = f"inject=fsync:delay_enter={500_000 if CONTROL else 2_500_000}"
spawn(
    ["strace", "-f", "-o", "trace", "-e", "trace=fsync", "-e", delay, "-p", library.running["server-3"].pid],
    "strace.log",
)
time.sleep(1)
purged = library.admin("purge", "sealed.txt")
if purged.code:
    purged = library.admin("purge", "sealed.txt")
verdict(purged.code == 0, "exit 0", purged)
