"""A script searches a large or a small collection by name, with the command or with Python. When it can
take its next step must not show which. With `control` both are small."""

import json
import time

from harness.clients import names, search, store
from harness.lines import compare
from harness.local import Up
from harness.programs import must, run
from harness.scene import CONTROL, PYTHON, need, verdict

ROUNDS, NAMES = 24, 1 if CONTROL else 20_000
PROGRAM = """
import sys, time, lanternfold
with lanternfold.Client(f"library/writer-{sys.argv[1]}.toml", "state") as library:
    began = time.monotonic()
    library.collection(sys.argv[1]).search("asylum")
    print(1000 * (time.monotonic() - began))
"""
library = Up("--collections", "A,B")
members = {title: library.person(f"writer-{title}") for title in "AB"}
store(library.writer, [{"name": "brief-0.txt", "title": "In re Wages"}])
for title, count in ("A", NAMES), ("B", 1):
    briefs = ({"name": f"brief-{number}.txt", "title": f"In re Petition {number}"} for number in range(count))
    store(members[title], briefs, "--collection", title)
    found = search(members[title], "--collection", title, "--limit", 2, "brief")
    need((found["total"], names(found)) == (count + 1, ["brief-0.txt"] * 2), json.dumps(found))


def the_command(title):
    began = time.monotonic()
    members[title].must("--collection", title, "search", "--limit", 1, "asylum")
    return 1000 * (time.monotonic() - began)


def python(title):
    return float(must(run("-c", PROGRAM, title, program=PYTHON)).out)


def shows(measure):
    later, large, small = compare(measure, "A", "B", ROUNDS)
    return [f"{measure.__name__} after {large:.1f} and {small:.1f} ms"] * (later >= ROUNDS - 2 and large > small + 10)


shown = shows(the_command) + shows(python)
verdict(not shown, "the same time for either collection", ", ".join(shown) or "that")
