"""A library turns large just after its following indexer has switched. Until the next switch it has no index of names,
so the indexer must not take its minute of rest. In the control it is large from the start."""

import time

from harness.clients import names, search, store
from harness.local import Up
from harness.scene import CONTROL, need, verdict, wait_for

library = Up("--large-from", 0 if CONTROL else 30)
store(library.writer, [{"name": "ruling.txt", "title": "Moreau v. Tilden", "text": "The notice was void."}])
library.follow()
need(wait_for(lambda: names(search(library.reader, "--text", "void")), 240), "the library was not indexed")
store(library.writer, [{"name": f"note-{n}.txt", "text": "A note."} for n in range(30)])


def is_in_the_index():
    """A new device has no list of names to fall back on."""
    done = library.reader.on(f"device-{time.time_ns()}")("search", "moreau")
    return done.out == "ruling.txt\n" and "not been indexed" not in str(done)


verdict(wait_for(is_in_the_index, 45, pause=1), "an index of names before the minute is over", "none")
