"""A long read without a relay is under way when every server restarts, and no librarian runs to release them. Too
many servers are out from then on, so the read must be refused within 5 s; 8 are allowed here. The reader is held
still during the restart, and only the time afterwards counts. In the control it begins afterwards."""

import os
import signal
import time

from harness.local import Apart
from harness.programs import spawn
from harness.scene import CONTROL, missed_the_moment, need, text_of, verdict, wait_for


def carried():
    return int(text_of("/proc/net/dev").split("lo:")[1].split()[0])


library = Apart("--long-documents")
library.writer.store("exhibit", os.urandom(20_000_000))
library.reader.must("ls")
library.stop(*library.relays, *library.librarians)
words = "get", "--direct", "--long=256", "exhibit", "-o", "got"
if not CONTROL:
    # The whole read takes 900 MB.
    part = carried() + 150_000_000
    reader = spawn(library.reader.words(*words), "get.log")
    need(wait_for(lambda: carried() > part, 120, 0.01), "the read did not get under way")
    reader.send_signal(signal.SIGSTOP)
    # It then decodes for as long again, which takes no server.
    if carried() > part + 500_000_000:
        missed_the_moment("the read had fetched too much")
library.kill(*library.servers)
library.start(*library.servers)
time.sleep(2)
began = time.time()
if CONTROL:
    reader = spawn(library.reader.words(*words), "get.log")
reader.send_signal(signal.SIGCONT)
code, took = reader.wait(), time.time() - began
verdict(code == 4 and took <= 8, "a refusal within 5 s", f"exit {code} after {took:.0f} s: {text_of('get.log')}")
