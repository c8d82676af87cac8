"""Seventeen disks go back to before one upload, so its stripe is on 23 and cannot be rebuilt. The guide has the tenant wait
for disks before it gives up. Nobody reads or writes, and the servers should be nearly silent. With `control` 16 go back.
With `down`, 11 go back and 6 others are off, so nothing is lost."""

import os
import sys
import time

from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, text_of, verdict

DOWN = "down" in sys.argv[1:]
library = Rehearsal(40)
count = (16 if CONTROL else 17) - 6 * DOWN
library.stop(*library.servers[:count])
for node in library.servers[:count]:
    os.system(f"cp -r {node}/data {node}/copy")
library.start(*library.servers[:count])
library.wait(*library.all)
library.put("scan", os.urandom(250_000))
library.stop(*library.all)
for node in library.servers[:count]:
    os.rename(f"{node}/data", f"{node}/lost")
    os.rename(f"{node}/copy", f"{node}/data")
library.start(*library.servers[: 34 if DOWN else 40], "relay", "librarian")
library.wait(*library.servers[count:34])


def sent():
    return int(text_of("/proc/net/dev").split("lo:")[1].split()[0])


rates = []
for _ in range(4):
    before, began = sent(), time.monotonic()
    time.sleep(5)
    rates.append(round((sent() - before) / (time.monotonic() - began) / 1e6, 1))
verdict(min(rates) < 5, "under 5 MB a second in a library of one document", f"{rates} MB a second")
