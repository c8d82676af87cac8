"""A running room has listed writes that the tenant then declares lost. The person runs `accept-loss`. A new ruling is stored and indexed.
The room's searches must give that, and not the lost document. control: the room never listed the lost writes."""

import json
import time

from harness.clients import room, store
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict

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
wrong = []
for _ in range(3):
    got = api("GET", "new.txt")[0]
    said = {
        route: json.loads(api("GET", None, route=route, q=q)[2])
        for route, q in (("search/text", "quashed"), ("search", "ash"))
    }
    print(got, said)
    wrong += [route for route, page in said.items() if "lost.txt" in str(page)]
    time.sleep(4)
verdict(not wrong, "no lost document", wrong)
