"""A Node program fetches the list, searches it on the device, and calls the library again. The relay times that call,
and so learns how many names have the word."""

from harness.clients import store, talk_to_node
from harness.lines import compare
from harness.local import Up
from harness.scene import CONTROL, verdict

ROUNDS, RULINGS = 24, 5000
PROGRAM = """
const finder = new Finder();
finder.update(await reader.updateListing());
for await (const q of lines) {
  const began = performance.now();
  finder.search({ q, limit: 1000 });
  await reader.classes();
  console.log(performance.now() - began);
}
"""
library = Up()
title = "In re Wages" if CONTROL else "In re Eviction"
store(library.writer, ({"name": f"ruling-{number}.txt", "title": title} for number in range(RULINGS)))
ask = talk_to_node(library.reader, PROGRAM)
later, common, rare = compare(lambda word: float(ask(word)), "eviction", "asylum", ROUNDS)
got = f"it came later for the first word in {later} of {ROUNDS} rounds, with medians of {common:.1f} and {rare:.1f} ms"
verdict(later < ROUNDS - 2 or common <= rare + 2, "the next call as late for either word", got)
