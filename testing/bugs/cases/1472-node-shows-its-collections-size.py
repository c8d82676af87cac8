"""A Node program chooses a large or a small collection, opens its list, and calls the library again. With `control` both
are small."""

from harness.clients import in_node, store
from harness.lines import compare
from harness.local import Up
from harness.scene import CONTROL, verdict

ROUNDS, NAMES = 12, 1 if CONTROL else 20_000
PROGRAM = """
await reader.choose(words[0]);
const update = await reader.updateListing();
const began = performance.now();
new Finder().update(update);
await reader.classes();
console.log(performance.now() - began);
"""
library = Up("--collections", "A,B")
members = {title: library.person(f"writer-{title}") for title in "AB"}
for title, count in ("A", NAMES), ("B", 1):
    store(members[title], ({"name": f"brief-{number}.txt"} for number in range(count)), "--collection", title)
later, large, small = compare(lambda title: in_node(members[title], PROGRAM, title), "A", "B", ROUNDS)
verdict(later < ROUNDS or large <= small + 20, "the next call as late for either", f"{large:.1f} and {small:.1f} ms")
