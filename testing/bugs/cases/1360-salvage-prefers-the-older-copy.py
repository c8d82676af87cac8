"""Each operator has the copy `data.before` that docs/upgrading.md had it make, and sends the tenant all that it has.
`salvage server-*/data*` must save what `salvage server-*/data` does. With `control` the copies are left out."""

import glob
import os
import shutil
import time

from harness.programs import run
from harness.rehearsal import RECOVERY, Rehearsal
from harness.scene import CONTROL, verdict

library = Rehearsal(10)
library.put("early.txt", "Early.")
time.sleep(1)
for node in library.servers:
    shutil.copytree(
        f"{node}/data", f"{node}/data.before", copy_function=os.link, ignore=shutil.ignore_patterns("head-*")
    )
library.put("late.txt", "Late.")
time.sleep(1)
library.stop(*library.all)
done = run(
    "salvage",
    *sorted(glob.glob("server-*/data" if CONTROL else "server-*/data*")),
    "--recovery",
    *RECOVERY,
    "-o",
    "salvaged",
)
saved = sorted(map(os.path.basename, glob.glob("salvaged/documents/*")))
verdict(done.code == 0 and saved == ["early.txt", "late.txt"], "both documents", f"{saved}, and {done}")
