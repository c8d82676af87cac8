"""Three librarians. The line of the first falls to 2 Mbit/s, or as many as are given, and all else is healthy. One clerk
puts one document of 250 KB at a time. The other two librarians can take it in a second. With `control` the first is dead."""

import os
import sys

from harness.lines import SLOW_GROUP, slow_sending
from harness.rehearsal import ETCD, Rehearsal, start_etcd
from harness.scene import CONTROL, verdict

start_etcd()
library = Rehearsal(librarians=3, librarian_options=("--etcd", ETCD))
library.stop("librarian-1")
library.start("librarian-1", group=SLOW_GROUP)
library.wait("librarian-1")
library.put("before", "Affirmed.")
slow_sending(next((int(word) for word in sys.argv[1:] if word.isdigit()), 2))
if CONTROL:
    library.kill("librarian-1")
puts = [library.writer.put(f"scan-{n}", os.urandom(250_000)) for n in range(3)]
for done in puts:
    print(f"exit {done.code} after {done.seconds:.0f} s:", done.err[-300:] if done.code else "")
verdict(all(done.code == 0 and done.seconds < 30 for done in puts), "3 puts complete", [done.code for done in puts])
