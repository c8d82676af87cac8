"""A writer on a line of 8 Mbit/s uploads 7 MB. Meanwhile the three librarians are restarted as docs/upgrading.md says,
each ready before the next. With `control` the third is left running."""

import os

from harness.lines import SLOW_GROUP, slow_calls, until_sent
from harness.programs import spawn
from harness.rehearsal import ETCD, Rehearsal, start_etcd
from harness.scene import CONTROL, text_of, verdict, write

start_etcd()
library = Rehearsal(librarians=3, librarian_options=("--etcd", ETCD))
library.put("first", "Affirmed.")
slow_calls(8000)
put = spawn(library.writer.words("put", write("scan.bin", os.urandom(7_000_000))), "put.log", group=SLOW_GROUP)
for librarian in library.librarians[: 2 if CONTROL else 3]:
    until_sent(500_000)
    library.stop(librarian)
    library.start(librarian)
    library.wait(librarian)
verdict(put.wait(200) == 0, "the upload is stored, as two librarians were always up", text_of("put.log"))
