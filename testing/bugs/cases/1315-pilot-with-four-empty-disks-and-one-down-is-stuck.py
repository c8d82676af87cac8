"""In a pilot of 10 servers any 4 disks hold everything, and 2 servers may be down. Five machines fail. Four come back
empty, and the fifth stays down. Five sound disks are up, but nothing is rebuilt and every read is refused. With
`control` the fifth comes back empty too."""

import shutil
import time

from harness.programs import run, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict

library = Rehearsal(10)
library.put("ruling.txt", "Affirmed.")
time.sleep(2)
failed = library.servers[:5]
library.kill(*failed)
for node in failed:
    shutil.rmtree(f"{node}/data")
library.start(*failed[: 5 if CONTROL else 4])
got = until(lambda: library.admin("get", "ruling.txt"), 30)
if got.code:
    print("server-0:", run("node", "wait", "server-0", "--for", "1s"))
verdict(got.out == "Affirmed.", "the ruling, within 30 s", got)
