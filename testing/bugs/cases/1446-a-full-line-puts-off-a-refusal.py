"""A long read without a relay is filling a line of 10 Mbit/s when seven servers are paused. It must be refused within
5 s. With `control` it has 30 s, and they are killed."""

import runpy
import sys
from pathlib import Path

from harness.scene import CONTROL

sys.argv += ["direct"] if CONTROL else ["direct", "prompt"]
runpy.run_path(str(Path(__file__).with_name("1445-long-read-on-a-slow-line-outwaits-an-outage.py")))
