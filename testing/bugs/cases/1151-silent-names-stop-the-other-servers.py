"""Six of 40 operators are cut off, and with them their name servers, so that a question about their names gets no
answer. The other 34 servers, whose names are answered at once, must go on serving reads and writes. A number sets
how many are cut off. With `control`, the same servers are down, and their names are still answered."""

import os
import threading
import time

from harness.lines import Resolvers
from harness.programs import must
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, sys, verdict, write

resolvers, library = (
    Resolvers(),
    Rehearsal(has_names=True, settings=[("long_documents = false", "long_documents = true")]),
)
library.put("long.bin", os.urandom(600_000))
library.put("ruling.txt", "The judgment is reversed.")
must(library.writer("get", "ruling.txt"))

gone = library.servers[: next((int(word) for word in sys.argv[1:] if word.isdigit()), 6)]
if not CONTROL:
    resolvers.silent_names = set(gone)
library.kill(*gone)

began, calls = time.time(), []


def call(kind, who, *words):
    at, done = time.time() - began, who(*words, patience=40)
    calls.append((kind, done))
    print(
        f"at {at:3.0f} s: {kind} took {done.seconds:.1f} s, exit {done.code}",
        done.err.strip()[:200] if done.code else "",
        flush=True,
    )


threads = []
for turn in range(6):
    for work in (
        ("put", library.writer, "put", write(f"new-{turn}.txt", "A new ruling.")),
        ("get", library.writer, "get", "ruling.txt"),
        ("get --direct", library.writer, "get", "--direct", "ruling.txt"),
        ("doctor", library.admin, "doctor"),
    ):
        threads.append(threading.Thread(target=call, args=work))
        threads[-1].start()
        time.sleep(2.5)
call("get --long", library.writer, "get", "--long", "long.bin")
for thread in threads:
    thread.join()
failed = [kind for kind, done in calls if done.code]
verdict(
    not failed,
    f"{len(calls)} commands exit with 0 with {len(gone)} servers cut off",
    f"failures: { ({kind: failed.count(kind) for kind in sorted(failed)}) }, and the slowest took {max(done.seconds for _, done in calls):.0f} s of 40 allowed",
)
