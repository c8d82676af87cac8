"""A script reads or searches through the local API, or searches with the command, and then takes its next step. When it
can do so must follow neither from the document's size nor from the number of results."""

import os
import time

from harness.clients import room, store
from harness.lines import Line, compare
from harness.local import Apart
from harness.scene import CONTROL, need, verdict, wait_for

ROUNDS, NAMES = 24, 30_000
library = Apart("--long-documents", begin=False)
tap = Line.before(library.nodes["relay-00"])
library.begin()
library.writer.store("record", os.urandom(5_000 if CONTROL else 16_000_000))
library.writer.store("order", os.urandom(5_000))
details = {"title": "In re Wages" if CONTROL else "In re Eviction", "court": "9th Cir.", "date": "2011-05-02"}
store(
    library.writer, ({"name": f"ruling-{number}.txt", "docket": f"10-{number}", **details} for number in range(NAMES))
)


def command_ends(word):
    """From its hang-up."""
    tap.events.clear()
    library.reader.must("search", "--json", word)
    ended = time.monotonic()
    return 1000 * (ended - max(wait_for(lambda: [at for at, kind, _ in tap.events if kind == "close"], 30, 0.01)))


def has_the_document(name):
    """From the last large reply."""
    need(wait_for(lambda: call("GET", name, long=64)[0] == 200, 60), "the room reads nothing")
    return 1000 * (time.monotonic() - max(at for at, kind, length in tap.events if kind == "down" and length > 8000))


def has_the_results(word):
    began = time.monotonic()
    need(wait_for(lambda: call("GET", None, route="search", q=word, limit=1000)[0] == 200, 60), "it has no catalog")
    return 1000 * (time.monotonic() - began)


def shows(measure, one, other):
    later, long, short = compare(measure, one, other, ROUNDS)
    return [f"{measure.__name__} after {long:.1f} and {short:.1f} ms"] * (later >= ROUNDS - 2 and long > short + 1.5)


shown = shows(command_ends, "eviction", "asylum")
call = room(library.reader)
shown += shows(has_the_document, "record", "order") + shows(has_the_results, "eviction", "asylum")
verdict(not shown, "the same time for either", ", ".join(shown) or "that")
