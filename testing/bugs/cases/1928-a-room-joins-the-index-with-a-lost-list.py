"""A running room has listed writes that the tenant then declares lost. The person runs `accept-loss`. A new ruling is stored and indexed.
The room's searches must give that, and not the lost document. control: the room never listed the lost writes.
text: the text is searched first."""

import json
import sys

from harness.clients import room, store
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict, wait_for

library = Rehearsal()
store(library.writer, [{"name": "first.txt"}])
ada = library.issue("ada")
api = room(ada)


def writes():
    store(library.writer, [{"name": "lost.txt", "title": "Ash v. Elm", "text": "Dismissed."}])
    for n in range(8):
        library.put("filler.txt", str(n))
    if not CONTROL:
        api("POST", None, route="refresh")


library.lose(writes)
print(ada.must("accept-loss"))
store(library.writer, [{"name": "new.txt", "title": "Moreau v. Tilden", "text": "Quashed."}])
library.admin.on("indexer").must("index")
assert api("GET", "new.txt")[0] == 200


def answer(route, words):
    """The first that is no refusal."""
    return wait_for(lambda: (reply := api("GET", None, route=route, q=words))[0] == 200 and json.loads(reply[2]), 120)


asked = [("search", "moreau"), ("search/text", "quashed")]
pages = [answer(*each) for each in [*(reversed(asked) if "text" in sys.argv else asked), ("search", "ash")]]
found = [[row["name"] for row in page["documents"]] for page in pages]
verdict(found == [["new.txt"], ["new.txt"], []], "the new document, and no lost one", found)
