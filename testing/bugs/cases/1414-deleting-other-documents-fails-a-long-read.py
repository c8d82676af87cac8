"""A reader on a slow line fetches a long document. Meanwhile a clerk deletes other long documents, one every 10 s.
The read must finish. control: the clerk replaces them instead."""

import os
import subprocess
import time

from harness.lines import SLOW_GROUP, slow_calls
from harness.programs import spawn
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, read, text_of, verdict

library, record = Rehearsal(10, settings=LONG_DOCUMENTS), os.urandom(12_000_000)
reader = library.issue("ada")
library.put("record.bin", record)
others = [f"old-{number}.bin" for number in range(20)]
for name in others:
    library.put(name, os.urandom(len(record)))
slow_calls(2000)
began, get = (
    time.monotonic(),
    spawn(reader.words("get", "--long=64", "record.bin", "-o", "copy"), "get.log", group=SLOW_GROUP),
)
for name in others:
    try:
        get.wait(10)
        break
    except subprocess.TimeoutExpired:
        library.put(name, "Withdrawn.") if CONTROL else library.writer.must("rm", name)
code = get.wait(200)
got = f"exit {code} after {time.monotonic() - began:.0f} s {text_of('get.log')}"
verdict(code == 0 and read("copy") == record, "the document that nobody touched", got)
