"""`doctor` in a pilot with every node up. control: `status` is asked instead."""

import time

from harness.programs import must, run
from harness.rehearsal import Pilot
from harness.scene import CONTROL, need, verdict

pilot = Pilot()
pilot.put("ruling.txt", "Dismissed.")
time.sleep(3)
need("2 more server failures" in must(pilot.writer("status")).out, "not every server is ready")
said = must(pilot.writer("status") if CONTROL else run("doctor", "server-0"))
verdict("until more are back" not in said.out, "with all 10 servers ready, no advice to wait for more", said)
