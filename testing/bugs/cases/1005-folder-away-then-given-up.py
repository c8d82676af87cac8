"""The data folders of 17 running servers are away for 15 s, as when shared storage is unmounted and mounted again.
Every file is then back and intact. With `control` it is only 16 servers."""

import os
import time

from harness.local import Apart
from harness.scene import CONTROL, conclude, no_scene, wait_for, write

library = Apart("--long-documents")
ruling = os.urandom(1_000_000)
library.writer.must("put", write("ruling.bin", ruling))


def get():
    return library.reader("get", "--long=4", "ruling.bin")


if get().data != ruling:
    no_scene("the first read failed")
time.sleep(2)
files = {server: library.files(server, "volume-") for server in library.servers}

hit = library.servers[: 16 if CONTROL else 17]
for server in hit:
    os.rename(library.data(server), library.data(server) + ".away")
    os.mkdir(library.data(server))  # the bare mount point
time.sleep(15)
for server in hit:
    os.rmdir(library.data(server))
    os.rename(library.data(server) + ".away", library.data(server))
if any(not files[server] <= library.files(server) for server in library.servers):
    no_scene("a file is not back")
print(f"all {len(hit)} folders are back, with every file")

if wait_for(lambda: get().data == ruling and library.admin("log").code == 0, 45, 2):
    conclude(False, "expected the document and the log to be readable again; they are")
print("get:", get())
print("log:", library.admin("log"))
print("doctor:", library.admin("doctor").out[:900])
code, output, errors = library.admin("give-up", "--yes")
print("give-up --yes:", code, output.decode().strip(), errors)
time.sleep(2)
code, output, errors = get()
conclude(
    True,
    f"expected a document that is intact on all 40 disks to be readable; got refusals for 45 s, and after give-up exit {code}: {errors}",
)
