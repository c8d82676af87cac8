"""Twelve servers come back with empty disks. They rebuild the short documents at once, and the long ones later.
Meanwhile `status` says that the library can take 6 more failures. Two servers are killed on that word, and `get
--long` is refused. control: the two are killed only after `node wait`."""

import json
import os
import shutil
import time

from harness.programs import must, until
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, missed_the_moment, read, verdict, write

library = Rehearsal(40, settings=LONG_DOCUMENTS)
for n in range(192):
    write(f"scans/scan-{n}", os.urandom(3_500_000))
must(until(lambda: library.writer("put", "scans"), 60))
wanted = read("scans/scan-0")
shutil.rmtree("scans")
must(library.writer("get", "--long", "scan-0"))

twelve = library.servers[:12]
library.stop(*twelve)
for node in twelve:
    shutil.rmtree(node + "/data")
library.start(*twelve)
if CONTROL:
    library.wait(*twelve)


def spare():
    return json.loads(library.admin("status", "--json").out or "{}").get("spare_failures", -1)


deadline = time.time() + 90
while spare() < 6:
    if time.time() > deadline:
        missed_the_moment("the twelve did not become ready")
library.kill(*library.servers[38:])
for _ in range(5):
    got = library.writer("get", "--long", "scan-0")
    if got.code != 4 or "servers are available" in got.err:
        break
else:
    missed_the_moment(f"the processors are too busy: {got}")
status = library.admin("status")
verdict(
    got.code == 0 and got.data == wanted,
    "the document, with 2 servers down after `status` allowed 6",
    f"get --long exits with {got.code} [{got.err[:75]}]; status exits with {status.code}: [{status.out.splitlines()[-1]}]",
)
