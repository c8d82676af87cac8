"""A worker is taken off the list while its server is stopped. The server starts, and a document is purged. The purge
must not succeed while that worker still holds its part. The worker's log tells when it drops that. In the control
the worker stays on the list."""

import os
import re

from harness.local import Apart
from harness.programs import do, must, run, spawn, until
from harness.scene import CONTROL, NEW, PORT, need, text_of, verdict, wait_for, write

library = Apart()
library.writer.store("sealed", os.urandom(20_000).hex())
library.writer.store("other", "Affirmed.")
server = library.folder("server-00")
listed = do("worker", "list", server)
key = re.search("[0-9a-f]{64}", listed.out + listed.err)[0]
made = do("worker", "init", "worker", "--server", key, "--address", f"127.0.0.1:{PORT + 90}")
worker = re.search("[0-9a-f]{64}@[0-9.:]*[0-9]", made.out + made.err)[0]
spawn([NEW, "serve", "worker"], "worker.log")
must(until(lambda: run("worker", "add", server, worker)))
need("taking a part" in text_of("worker.log"), "the worker took no part")
library.stop("server-00")
if not CONTROL:
    write(f"{server}/workers.toml", "workers = []\n")
library.start("server-00")
library.wait("server-00")
EXPECTED = "no success while the worker holds its part"
if (purge := library.admin("purge", "sealed")).code == 4:
    verdict(True, EXPECTED, purge)
must(purge)


def has_dropped():
    return "dropping all" in text_of("worker.log")


is_late = not has_dropped() and wait_for(has_dropped, 70)
verdict(not is_late, EXPECTED, "it dropped its part after the purge" if is_late else "that")
