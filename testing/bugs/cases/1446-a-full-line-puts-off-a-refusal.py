"""A long read without a relay is filling a line of 10 Mbit/s when seven servers are paused. It must be refused within
5 s. With `control` it has 30 s, and they are killed."""

from harness.scene import CONTROL, retell

retell("1445-long-read-on-a-slow-line-outwaits-an-outage", "direct", *["prompt"] * (not CONTROL))
