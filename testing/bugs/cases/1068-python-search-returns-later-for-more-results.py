"""A Python program searches for one word and closes its client. The relay times the hang-up, and so learns how
common the word is."""

from harness.clients import store
from harness.lines import Line, compare
from harness.local import Apart
from harness.programs import must, run
from harness.scene import CONTROL, PYTHON, verdict

ROUNDS = 24
PROGRAM = """
import sys, lanternfold
with lanternfold.Client("library/reader.toml", "state") as library:
    page = library.search_text(sys.argv[1], limit=1000)
assert page.documents
"""


def ruling(number):
    subject = "eviction and asylum" if number == 0 else "wages" if CONTROL else "eviction"
    text = f"The court has heard appeal number {number}, and the judgment on {subject} is reversed."
    return {"name": f"ruling-{number}.txt", "text": text}


library = Apart(begin=False)
tap = Line.before(library.nodes["relay-00"])
library.begin()
store(library.writer, map(ruling, range(1000)))
library.admin.must("index")


def gap(word):
    return tap.gap_ms("close", lambda: must(run("-c", PROGRAM, word, program=PYTHON)))


later, common, rare = compare(gap, "eviction", "asylum", ROUNDS)
got = f"it came later for the first word in {later} of {ROUNDS} rounds, with medians of {common:.1f} and {rare:.1f} ms"
verdict(later < ROUNDS - 3 or common <= rare + 1, "the hang-up as long after the last reply for either word", got)
