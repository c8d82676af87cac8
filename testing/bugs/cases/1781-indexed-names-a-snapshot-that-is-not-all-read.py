"""A program imports documents, waits until a search's `indexed` has reached them, and searches for them. The indexer is
slow meanwhile, and publishes what it has read after 3 s. All must be found. With `control` it is not slowed."""

import signal
import time

from harness.clients import names, search, store
from harness.documents import fillers
from harness.lines import in_background
from harness.local import Up
from harness.scene import CONTROL, missed_the_moment, need, verdict, wait_for

COUNT = 900
library = Up("--large-from", 0, "--slot-bytes", 12288)
store(library.writer, fillers(3000, 300) + [{"name": "brief.txt", "text": "The notice was void."}])
indexer = library.follow()
need(wait_for(lambda: "brief.txt" in library.reader("search", "--text", "void").out, 240), "it was not indexed")

indexer.send_signal(signal.SIGSTOP)
store(library.writer, [{"name": f"new-{n}", "text": f"The ruling on zq{n}x stands."} for n in range(COUNT)])
stored = search(library.reader, "--text", "void")["snapshot"]


def starve():
    while not CONTROL:
        time.sleep(0.005)
        indexer.send_signal(signal.SIGSTOP)
        time.sleep(0.095)
        indexer.send_signal(signal.SIGCONT)


indexer.send_signal(signal.SIGCONT)
in_background(starve)
if not wait_for(lambda: search(library.reader, "--text", "void")["indexed"] >= stored, 120):
    need(not CONTROL, "it did not catch up")
    missed_the_moment("the slowed indexer did not catch up")
indexer.kill()
pages = [search(library.reader, "--text", f"zq{n}x") for n in range(COUNT // 20, COUNT, COUNT // 10)]
missed = [page for page in pages if not names(page)]
verdict(not missed, f"all {len(pages)} are found", f"{len(missed)} were not, as in {missed[:1]}")
