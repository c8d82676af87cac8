"""A long read without a relay is under way when every server restarts, and no librarian runs to release them. Too
many servers are out from then on, so the read must be refused within 5 s; 8 are allowed here. The reader is held
still during the restart, and only the time afterwards counts. In the control it begins afterwards."""

import os
import signal
import time

from harness.local import Apart
from harness.programs import spawn
from harness.scene import CONTROL, missed_the_moment, need, text_of, verdict

library = Apart("--long-documents")
library.writer.store("exhibit", os.urandom(20_000_000))
library.reader.must("ls")
library.stop(*library.relays, *library.librarians)
words = "get", "--direct", "--long=256", "exhibit", "-o", "got"
if not CONTROL:
    # One whole read shows when the next is a fifth done.
    part = library.reader.must(*words).seconds / 5
    os.remove("got")
    reader = spawn(library.reader.words(*words), "get.log")
    time.sleep(part)
    reader.send_signal(signal.SIGSTOP)
    if reader.poll() is not None or os.path.exists("got"):
        missed_the_moment("the read ended too soon")
library.kill(*library.servers)
library.start(*library.servers)
time.sleep(2)
began = time.time()
if CONTROL:
    reader = spawn(library.reader.words(*words), "get.log")
reader.send_signal(signal.SIGCONT)
need(reader.wait() == 4, f"the read exited with {reader.returncode}")
took = time.time() - began
verdict(took <= 8, "a refusal within 5 s", f"it after {took:.0f} s: {text_of('get.log')}")
