"""A reader on a line of 10 Mbit/s (or as many kbit/s as are given) is in a long read through its relay when seven servers
are paused. It must be refused within 30 s. With `control` they are killed instead. That shows it in some runs only.
With `direct` it has no relay from the start."""

import os
import re
import signal
import sys
import time

from harness.lines import SLOW_GROUP, slow_calls
from harness.local import Apart
from harness.programs import run, spawn
from harness.scene import CONTROL, need, text_of, verdict, wait_for

LIMIT = 5 if "prompt" in sys.argv else 30
library = Apart("--long-documents")
library.writer.store("brief", os.urandom(5000))
library.reader.must("get", "brief")
slow_calls(next((int(word) for word in sys.argv[1:] if word.isdigit()), 10000))
words = "get", "brief", "-o", "out", "--long=64", *["--direct"] * ("direct" in sys.argv)
get = spawn(library.reader.words(*words), "get.log", group=SLOW_GROUP)


def received():
    """By each of the reader's connections."""
    rows = [row for row in run("-tipO", program="ss").out.splitlines() if f"pid={get.pid}," in row]
    return [int(count) for row in rows for count in re.findall(r"bytes_received:(\d+)", row)]


need(wait_for(lambda: sum(received()) > 800_000, 60, 0.1), "the read did not begin")
library.send(signal.SIGKILL if CONTROL else signal.SIGSTOP, *library.servers[:7])
began = time.time()
while not wait_for(lambda: get.poll() is not None, 10, 0.1) and time.time() < began + 90:
    print(f"after {time.time() - began:.0f} s: {len(now := received())} connections, {sum(now) >> 10} KiB", flush=True)
took = time.time() - began
verdict(
    get.poll() == 4 and took <= LIMIT,
    f"a refusal within {LIMIT} s",
    f"exit {get.poll()} after {took:.0f} s: {text_of('get.log')}",
)
