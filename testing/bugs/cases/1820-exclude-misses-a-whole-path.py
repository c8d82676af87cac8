"""A folder is excluded by the path that a shell completes, from the disk's root or from where the command runs.
control: by its path below the folder that is synced."""

from harness.local import PILOT, Up
from harness.scene import CONTROL, WORK, verdict, write

library = Up(*PILOT)
for name in ("open/order.txt", "2019/sealed/child.txt", "2020/sealed/child.txt"):
    write(f"matters/{name}", "Affirmed.")
one, other = ("", "") if CONTROL else (f"{WORK}/matters/", "matters/")
library.writer.must("sync", "matters", "--exclude", f"{one}2019/sealed", "--exclude", f"{other}2020/sealed/")
verdict(library.names() == ["open/order.txt"], "only open/order.txt", library.names())
