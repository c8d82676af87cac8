"""In a pilot of 10 servers any 4 disks hold everything. Five servers come back empty, and never become ready. With
`control` four do."""

import shutil
import time

from harness.programs import run, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict

library = Rehearsal(10)
library.put("ruling.txt", "Affirmed.")
time.sleep(2)
empty = library.servers[: 4 if CONTROL else 5]
library.kill(*empty)
for node in empty:
    shutil.rmtree(f"{node}/data")
library.start(*empty)
got = until(lambda: library.admin("get", "ruling.txt"), 45)
if got.code:
    print("server-0:", run("node", "wait", "server-0", "--for", "1s"))
    print("doctor:", library.admin("doctor"))
    print("export:", library.admin("export", "backup"))
    print("declare-loss:", run("tenant", "declare-loss"))
verdict(got.out == "Affirmed.", "the ruling, within 45 s", got)
