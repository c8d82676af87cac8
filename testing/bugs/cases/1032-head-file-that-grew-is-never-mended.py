"""Both head files of 20 servers get zeros at their end, up to a whole block. The servers run on, and take a write.
25 s later all nodes are restarted. With `control` the files are cut short instead."""

import os
import time

from harness.local import Apart
from harness.scene import CONTROL, conclude, wait_for, write

library = Apart()
hit = library.servers[:20]
for server in hit:
    for head in ("head-0", "head-1"):
        os.truncate(f"{library.data(server)}/{head}", 100 if CONTROL else 4096)
time.sleep(25)
ruling = b"Judgment for the tenant.\n"
library.writer.must("put", write("ruling.txt", ruling))
library.writer.must("put", write("another.txt", ruling))
time.sleep(25)
print("status exits with", library.reader("status").code, "and doctor with", library.admin("doctor").code)
library.stop(*library.nodes)
library.start(*library.nodes)


def get():
    return library.reader("get", "ruling.txt")


if wait_for(lambda: get().data == ruling, 45, 2):
    conclude(False, "expected the library to start again; it did")
print(library.reader("status", "--direct").out[:700])
conclude(
    True, f"expected the heads to be mended, and the library to start again; got no read in 45 s: {get().err[:150]}"
)
