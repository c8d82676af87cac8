"""A reader on a line of 2.5 Mbit/s begins a long read, which takes a minute. Another document of its row is deleted,
and the servers restart at once. The read may begin again, but must end within 150 s. control: nothing restarts.
With `purge` the other document is purged, and nothing restarts."""

import os
import sys
import time

from harness.lines import SLOW_GROUP, slow_calls
from harness.programs import run, spawn
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, need, read, verdict, wait_for, write

library, record = Rehearsal(10, settings=LONG_DOCUMENTS), os.urandom(4_000_000)
reader = library.issue("ada")
write("folder/record.bin", record)
write("folder/other.bin", os.urandom(600_000))
library.writer.must("put", "folder")
slow_calls(2500)


def megabytes():
    said = run("-s", "class", "show", "dev", "lo", "classid", "1:2", program="tc").out
    return int(said.split("Sent ")[1].split()[0]) / 1e6


began = time.monotonic()
get = spawn(reader.words("get", "--long=64", "record.bin", "-o", "copy"), "get.log", group=SLOW_GROUP)
need(wait_for(lambda: megabytes() > 0.3, 60, 0.1), "the read did not begin")
if "purge" in sys.argv:
    spawn(library.admin.words("purge", "other.bin"), "purge.log")
else:
    library.writer.must("rm", "other.bin")
    if not CONTROL:
        library.kill(*library.servers)
        library.start(*library.servers)
wait_for(lambda: get.poll() is not None, 150)
got = f"exit {get.poll()} after {time.monotonic() - began:.0f} s and {megabytes():.0f} MB"
verdict(get.poll() == 0 and read("copy") == record, "the document, for about 18 MB", got)
