"""Eight of ten servers go back to the copies of docs/upgrading.md together, and not in turn. Those have no head files.
Every piece is there, and the register knows the snapshot. With `control` four go back."""

import os

from harness.programs import until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict

library = Rehearsal(10)
library.put("ruling.txt", "Affirmed.")
some = library.servers[: 4 if CONTROL else 8]
library.stop(*some)
for node in some:
    for name in library.files(node, "head-"):
        os.remove(f"{node}/data/{name}")
library.start(*some)
got = until(lambda: library.admin("get", "ruling.txt"))
verdict(got.out == "Affirmed.", "the ruling, within 30 s", got)
