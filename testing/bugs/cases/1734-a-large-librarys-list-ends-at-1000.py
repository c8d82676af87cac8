"""A program lists a large library of 1,100 documents as the API's description says: it leaves out `q`, and follows `next`. A
colleague adds a document, and it lists them again. control: the library is small, and is refreshed in between."""

import json

from harness.clients import room, store
from harness.local import Up
from harness.scene import CONTROL, need, verdict, wait_for

library, stored = Up(*() if CONTROL else ("--large-from", 0)), [f"note-{n:04}.txt" for n in range(1100)]
store(library.writer, [{"name": name} for name in stored])
library.admin.must("index")
api = room(library.reader)
need(wait_for(lambda: api("GET", None, route="search")[0] == 200, 60), "the room does not search")


def listed(**query):
    page = json.loads(api("GET", None, route="search", limit=400, **query)[2])
    return [hit["name"] for hit in page["documents"]] + (listed(after=page["next"]) if page["next"] else [])


# First by an offset, which has the same limit, and spares a library that has the bug 90 searches.
last = listed(offset=1092)
if last != stored[1092:]:
    verdict(False, "the last 8 names", last)
before = listed()
library.writer.store("order.txt", "So ordered.")
need(not CONTROL or api("POST", None, route="refresh")[0] < 300, "it was not refreshed")
after = listed()
verdict([before, after] == [stored, [*stored, "order.txt"]], "1100 names and then 1101", (len(before), len(after)))
