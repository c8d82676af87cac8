"""A Python program gets one name and closes its client. The relay times the hang-up, and so learns the document's
size."""

import os

from harness.lines import Line, compare
from harness.local import Apart
from harness.programs import must, run
from harness.scene import CONTROL, PYTHON, verdict

ROUNDS = 24
PROGRAM = """
import sys, lanternfold
with lanternfold.Client("library/reader.toml", "state") as library:
    document = library.get(sys.argv[1], long=64)
"""
library = Apart("--long-documents", begin=False)
tap = Line.before(library.nodes["relay-00"])
library.begin()
library.writer.store("record", os.urandom(5_000 if CONTROL else 16_000_000))
library.writer.store("order", os.urandom(5_000))


def gap(name):
    return tap.gap_ms("close", lambda: must(run("-c", PROGRAM, name, program=PYTHON)))


later, long, short = compare(gap, "record", "order", ROUNDS)
got = f"it came later for the record in {later} of {ROUNDS} rounds, with medians of {long:.1f} and {short:.1f} ms"
verdict(later < ROUNDS - 3 or long <= short + 1, "the hang-up as long after the last reply for either document", got)
