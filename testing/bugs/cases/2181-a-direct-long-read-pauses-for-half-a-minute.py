"""Every node is up. A reader without a relay fetches 1,024 slots of 16 KiB, which must not take over 30 s. Its pause for
opening them takes 28. With `control` it reads through a relay."""

import os

from harness.local import Up
from harness.programs import must
from harness.scene import CONTROL, need, verdict

LIMIT = 30
library, body = Up("--documents", 20, "--slot-bytes", 16384, "--long-documents"), os.urandom(300 * 16384)
library.writer.store("exhibit", body)
done = must(library.reader("get", "exhibit", "--long=1024", *["--direct"] * (not CONTROL)))
need(done.data == body, "it read other bytes")
verdict(done.seconds <= LIMIT, f"the read ends within {LIMIT} s", f"{done.seconds:.0f} s")
