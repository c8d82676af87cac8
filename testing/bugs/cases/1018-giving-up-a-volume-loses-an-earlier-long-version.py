"""A long document is replaced, much later restored, and then deleted, so that two kept versions have the same bytes.
The volume of the later one is lost and given up. The earlier one's volume and the wide row were never lost, so it
must still be restorable. In the control other bytes are put in place of restoring, and the same volume is lost."""

import os
import re
import time

from harness.local import Apart
from harness.programs import must, until
from harness.scene import CONTROL, need, verdict, write

library = Apart("--long-documents")
first, second, third = (os.urandom(900_000) for _ in range(3))
library.writer.store("exhibit", first)
library.writer.store("exhibit", second)
entry = library.admin.must("log", "exhibit").out.splitlines()[-1].split("\t")[0]
for _ in range(3):
    for n in range(40):
        write(f"in/filler-{n}", os.urandom(250_000))
    library.writer.must("put", "in")
time.sleep(12)
before = library.files("server-00", "volume-")
if CONTROL:
    library.writer.store("exhibit", third)
else:
    library.admin.must("restore", "exhibit")
library.writer.must("rm", "exhibit")
time.sleep(12)
library.stop(*library.nodes)
need(lost := library.files("server-00", "volume-") - before, "no new volume was written")
for node in library.servers:
    for name in lost & library.files(node):
        os.remove(f"{library.data(node)}/{name}")
library.start(*library.nodes)
must(until(lambda: library.reader("get", "filler-1")))
must(until(lambda: library.admin("give-up", "--yes")))
need(re.search(f"(?m)^{entry}\t", library.admin("log", "exhibit").out), "the earlier version's own volume was lost")
restored = library.admin("restore", "exhibit", "--before", entry)
verdict(library.reader("get", "exhibit", "--long=4").data == first, "the earlier version", restored)
