"""Every node is up. An open reader fetches a long document again and again. The admin purges ONE other long
document. The reads of the next half second are refused at once, with "no answer came in time". Up to three purges
are tried, each finished before the next. With `control` the other document is deleted instead."""

import os
import threading
import time

from harness.clients import room
from harness.programs import Person, must
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, no_scene, verdict, wait_for

library = Rehearsal(settings=LONG_DOCUMENTS)
record, outcomes, done = os.urandom(400_000), [], threading.Event()
library.put("record.bin", record)
for number in range(3):
    library.put(f"sealed-{number}.bin", os.urandom(400_000))
call = room(Person("clerk.toml", "state-room"))


def keep_reading():
    while not done.is_set():
        began = time.time()
        status, _, got = call("GET", "record.bin", long=4)
        outcomes.append(None if got == record else f"{status} after {time.time() - began:.2f} s: {got[:200]}")


threading.Thread(target=keep_reading, daemon=True).start()
time.sleep(3)
if not wait_for(lambda: outcomes, 120) or any(outcomes):
    no_scene(f"reads fail before any purge: {outcomes}")
for number in range(3):
    must(library.writer("rm", f"sealed-{number}.bin") if CONTROL else library.admin("purge", f"sealed-{number}.bin"))
    time.sleep(2)
    if failed := [outcome for outcome in outcomes if outcome]:
        break
done.set()
time.sleep(1)
verdict(
    not failed,
    "every read completes",
    f"{len(failed)} of {len(outcomes)} refused, after {number + 1} removed {failed[:1]}",
)
