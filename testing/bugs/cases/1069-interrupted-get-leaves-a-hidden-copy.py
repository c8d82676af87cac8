"""Ctrl-C ends a `get -o` just as it saves a collection's document. The person goes on, and later syncs that folder.
"`get` leaves a whole file or none". With `control` the Ctrl-C comes while it is still fetching."""

import os
import signal
import time

from harness.local import Up
from harness.programs import spawn
from harness.scene import CONTROL, need, verdict, write

library = Up("--long-documents", "--collections", "family")
write("exhibit.tif", os.urandom(60_000_000))
library.person("writer-family").must("--collection", "family", "put", "exhibit.tif")
write("desk/letter.txt", "a letter")
command = library.person("writer-family").words(
    "--collection", "family", "get", "exhibit.tif", "--long=256", "-o", "desk/exhibit.tif"
)
get = spawn(command, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
time.sleep(0.3)
while not CONTROL and len(os.listdir("desk")) == 1 and get.poll() is None:
    time.sleep(0.001)
get.send_signal(signal.SIGINT)
get.wait()
left = {
    name: os.path.getsize(f"desk/{name}") for name in os.listdir("desk") if name not in ("letter.txt", "exhibit.tif")
}
if os.path.exists("desk/exhibit.tif"):
    need(os.path.getsize("desk/exhibit.tif") == 60_000_000, "a part has the document's own name")
    os.remove("desk/exhibit.tif")
library.person("writer-family").must("sync", "desk", "--everybody")
verdict(
    not left,
    "the whole file or none",
    f"{left or 'nothing'} was left, and after a sync everybody's documents are {library.names()}",
)
