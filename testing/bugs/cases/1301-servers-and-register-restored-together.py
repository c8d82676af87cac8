"""Every node is stopped, and the servers' disks and the register go back to a backup together. A new device must
then get the acknowledged correction or an error, and never the replaced text. The control keeps the newer register."""

import glob
import os
import shutil
import time

from harness.local import Apart
from harness.scene import CONTROL, need, verdict

library = Apart()
library.writer.store("ruling", "old")
library.stop(*library.nodes)
shutil.copytree("library/data", "backup")
library.begin()
library.writer.store("ruling", "corrected")
library.stop(*library.nodes)
os.rename("library/data", "newer")
os.rename("backup", "library/data")
need(registers := glob.glob("*/**/register*", root_dir="newer", recursive=True), "the register was not found")
for file in registers * CONTROL:
    shutil.copy(f"newer/{file}", f"library/data/{file}")
library.start(*library.nodes)
for device in range(5):
    time.sleep(3)
    if (got := library.reader.on(device)("get", "ruling")).out == "old":
        break
verdict(got.out != "old", "'corrected', which was acknowledged, or an error", got)
