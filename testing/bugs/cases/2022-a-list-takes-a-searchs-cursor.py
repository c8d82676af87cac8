"""A program lists a large library of 30. Its first request has an empty `q`, and the next have only `after`. It must get all, or a
refusal. control: the first has no `q` either."""

import json

from harness.clients import names, room, store
from harness.local import Up
from harness.scene import CONTROL, need, verdict

library = Up("--large-from", 0)
store(library.writer, [{"name": f"note-{n:02}.txt"} for n in range(30)])
library.admin.must("index")
api = room(library.reader)
need(api("POST", None, route="refresh")[0] < 300, "it was not refreshed")
got, query = [], {} if CONTROL else {"q": ""}
while query.get("after", True):
    status, _, body = api("GET", None, route="search", limit=10, **query)
    if status == 400:
        verdict(True, "a refusal", body)
    got, query = got + names(json.loads(body)), {"after": json.loads(body)["next"]}
verdict(len(set(got)) == 30, "30 names", (len(got), body))
