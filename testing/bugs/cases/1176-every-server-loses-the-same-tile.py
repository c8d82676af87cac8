"""A device reads once, and is away for over 1,100 commits. The first tile of the history is then gone from every
server. Nothing else is lost, so the device should read, or be told how to go on. The control leaves one copy."""

import glob
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor

from harness.clients import room
from harness.local import Apart
from harness.programs import end, must, run, until
from harness.scene import CONTROL, need, verdict

# The commits are far quicker in memory.
os.mkdir("memory")
must(run("-t", "tmpfs", "tmpfs", "memory", program="mount"))
os.chdir("memory")
library = Apart("--settling-ms", 0)
library.writer.store("ruling", "Affirmed.")
library.reader.must("get", "ruling")
api, deadline = room(library.writer.on("room")), time.time() + 300


def count(number):
    while not glob.glob("library/data/server-39/checkpoint-1[1-9][0-9][0-9]-*"):
        need(time.time() < deadline, "the commits were not made in time")
        api("PUT", f"counter-{number}", str(time.time()).encode())


# Two writers, so that one commit follows another at once.
with ThreadPoolExecutor() as pool:
    list(pool.map(count, range(2)))
for n in range(3):
    library.writer.store(f"later-{n}", "So that a manifest names the checkpoint.")
end(api.process)
library.stop(*library.nodes)
need(library.files("server-00", "tile-"), "no tile was written")
for node in library.servers[CONTROL:]:
    for name in library.files(node, "tile-"):
        os.remove(f"{library.data(node)}/{name}")
library.start(*library.nodes)
got = until(lambda: library.reader("get", "ruling"), 30)
verdict(
    got.out == "Affirmed." or re.search("accept-loss|declare-loss|state folder", got.err),
    "a read, or a way to go on",
    got,
)
