"""A writer on a line of 2 Mbit/s puts 4 MB. The first of three librarians is killed near the end of the upload. With
`control` it is killed near the start."""

import os

from harness.lines import SLOW_GROUP, slow_calls, until_sent
from harness.programs import spawn
from harness.rehearsal import ETCD, Rehearsal, start_etcd
from harness.scene import CONTROL, text_of, verdict, write

start_etcd()
library = Rehearsal(librarians=3, librarian_options=("--etcd", ETCD))
library.put("first", "Affirmed.")
slow_calls(2000)
put = spawn(library.writer.words("put", write("scan.bin", os.urandom(4_000_000))), "put.log", group=SLOW_GROUP)
until_sent(300_000 if CONTROL else 3_400_000)
library.kill(library.librarians[0])
verdict(put.wait(200) == 0, "the upload is stored, as two librarians were always up", text_of("put.log"))
