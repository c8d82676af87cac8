"""One server's disk is full while 400 MB of long documents are stored. Then nobody reads or writes, and the traffic
is counted. With `control` that disk has room."""

import os
import shutil
import subprocess
import time

from harness.local import Apart
from harness.scene import CONTROL, conclude, no_scene, text_of, write

library = Apart("--long-documents", begin=False)
data = library.data("server-00")
os.rename(data, f"{data}.first")
os.mkdir(data)
if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={100 if CONTROL else 2}m", "tmpfs", data]).returncode:
    no_scene("no tmpfs can be mounted")
shutil.copytree(f"{data}.first", data, dirs_exist_ok=True)
library.start(*library.nodes)
library.wait(*library.nodes)
for name in ("one.bin", "two.bin"):
    library.writer.must("put", write(name, os.urandom(200_000_000)))


def carried():
    return int(next(line for line in text_of("/proc/net/dev").splitlines() if "lo:" in line).split(":")[1].split()[0])


time.sleep(30)
before = carried()
time.sleep(15)
rate = (carried() - before) / 15e6
conclude(rate > 20, f"expected under 20 MB a second in a library that has been idle for 30 s; got {rate:.1f}")
