"""One device alone syncs a folder with a file of 5 MB, again and again, while colleagues keep saving a note of their
own. docs/syncing.md: an unchanged file costs no write. With `control` the colleagues save nothing."""

import json
import os
import threading
import time

from harness.clients import room
from harness.local import Up
from harness.scene import CONTROL, verdict, write

library = Up()
write("scans/exhibit.tif", os.urandom(5_000_000))
api, done = room(library.writer.on("colleagues")), threading.Event()


def save(who):
    while not CONTROL and not done.is_set():
        api("PUT", "notes/today.txt", f"{who} at {time.time()}".encode())


colleagues = [threading.Thread(target=save, args=[who]) for who in range(3)]
try:
    for colleague in colleagues:
        colleague.start()
        time.sleep(0.35)
    counts = [json.loads(library.writer.must("sync", "scans", "--prefix", "scans/", "--json").out) for _ in range(6)]
finally:
    done.set()
    for colleague in colleagues:
        colleague.join()
print(*counts, sep="\n")
again = sum(count["replaced"] for count in counts)
verdict(again == 0, "the file is stored once", f"it was stored again by {again} of 5 later syncs")
