"""An open reader has left a set of queries with its relay. Its machine is then saved and resumed, as it could be twice. The
next read must not aim that set. The reader is stopped for 6 s, and then given another kernel's `boot_id`. With `control`
neither happens, and the read must take no new set."""

import signal
import time
import uuid

from harness.clients import room
from harness.lines import Line
from harness.local import Apart
from harness.programs import must, run
from harness.scene import CONTROL, missed_the_moment, need, verdict, wait_for, write

# 40 sealed queries take more than this in one piece, and no pin, aim or request for news does.
SET_BYTES = 3500
library = Apart("--relays", 1, begin=False)
tap = Line.before(library.nodes["relay-00"])
library.begin()
library.writer.store("order", "Affirmed.")
must(run("--bind", write("boot", f"{uuid.uuid4()}\n"), "/proc/sys/kernel/random/boot_id", program="mount"))
call = room(library.reader)


def sets_sent():
    return [at for at, kind, length in tap.events if kind == "up" and length > SET_BYTES]


def read():
    """Returns when the reply came, once the next set has been left with the relay."""
    need(wait_for(lambda: call("GET", "order")[0] == 200, 60), "the room reads nothing")
    replies = [at for at, kind, length in tap.events if kind == "down" and length > 16_000]
    if not replies or not wait_for(lambda: max(sets_sent(), default=0) > max(replies), 60, 0.05):
        missed_the_moment("the relay was too slow to be used")
    return max(replies)


def stop():
    call.process.send_signal(signal.SIGSTOP)
    time.sleep(6)
    call.process.send_signal(signal.SIGCONT)


def change_the_kernel():
    with open("boot", "r+") as file:
        file.write(str(uuid.uuid4()))


def aims_the_old_set_after(event):
    time.sleep(1)
    tap.events.clear()
    if not CONTROL:
        event()
    return read() < min(sets_sent())


read()
reused = [event.__name__ for event in (stop, change_the_kernel) if aims_the_old_set_after(event)]
verdict(bool(reused) == CONTROL, "a new set after each event, and only then", f"the old set was aimed after {reused}")
