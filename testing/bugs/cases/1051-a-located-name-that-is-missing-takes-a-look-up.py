"""A program locates all of its names, and gets one with what `locate` gave for it. If that one is gone, it sends one
more set of queries."""

import json

from harness.clients import talk_to_node
from harness.lines import compare
from harness.local import Up
from harness.scene import CONTROL, need, verdict

PROGRAM = """
const names = ["first", "second"];
for await (const name of lines) {
  const hints = await reader.locate(names);
  console.log((await reader.get(name, { hint: hints[names.indexOf(name)] })).outcome);
}
"""
library = Up("--large-from", 0)
library.writer.store("first", "The stay is lifted.")
library.writer.store("second", "The appeal is dismissed.")
if not CONTROL:
    library.writer.must("rm", "second")
ask = talk_to_node(library.reader, PROGRAM)


def passed_on():
    nodes = json.loads(library.writer("status", "--json", "--direct").out)["nodes"]
    return sum(node["retrievals"] for node in nodes if node["role"] == "relay")


def sets_for(name):
    before = passed_on()
    assert ask(name) == ("found" if CONTROL or name == "first" else "missing")
    return passed_on() - before


_, second, first = compare(sets_for, "second", "first", 5)
need(first > 0, "the relay counts no queries")
verdict(
    second == first, "as many sets of queries for either name", f"{first} for the first and {second} for the second"
)
