"""Servers with workers. The disks of 17 give errors for 15 s, and are then sound again, with every file. The errors
are made by putting a plain file where the data folder was. With `control` the servers have no workers. With `away`
an empty folder stands there instead, and the script goes on to `give-up --yes`."""

import os
import time

from harness.local import Apart
from harness.scene import CONTROL, conclude, no_scene, sys, wait_for, write

AWAY = "away" in sys.argv[1:]
library = Apart(*([] if CONTROL else ["--workers", 1]))
ruling = b"Judgment for the tenant.\n"
library.writer.must("put", write("ruling.txt", ruling))


def get():
    return library.reader("get", "ruling.txt")


if get().data != ruling:
    no_scene("the first read failed")
time.sleep(12)  # until the scrub's list has the new piece
files = {server: library.files(server, "piece-") for server in library.servers}

hit = library.servers[:17]
for server in hit:
    os.rename(library.data(server), library.data(server) + ".away")
    os.mkdir(library.data(server)) if AWAY else open(library.data(server), "w").close()
time.sleep(15)
for server in hit:
    (os.rmdir if AWAY else os.remove)(library.data(server))
    os.rename(library.data(server) + ".away", library.data(server))
if any(not files[server] <= library.files(server) for server in library.servers):
    no_scene("a file is not back")
print("all 17 disks are sound again, with every file")

if wait_for(lambda: get().data == ruling, 45, 2):
    conclude(False, "expected reads to work again; they do")
code, _, errors = get()
if AWAY:
    library.kill(*library.librarians)
    library.start(*library.librarians)
    library.wait(*library.librarians)
    print("give-up --yes:", library.admin("give-up", "--yes"))
    time.sleep(2)
    code, _, errors = get()
conclude(
    True,
    f"expected reads to work again, with all 40 servers up and every file intact; got refusals for 45 s, and then exit {code}: {errors[:160]}",
)
