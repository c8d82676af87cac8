"""A Node program that has the room's state folder stores a ruling. `v1/search` must then not answer from an older
snapshot. With `control` the command stores it, with the same folder."""

import json
import time

from harness.clients import in_node, room
from harness.local import Up
from harness.programs import Person, must
from harness.scene import CONTROL, need, verdict, wait_for, write

library = Up()
must(library.writer("put", write("first.txt", "An earlier ruling.")))
api = room(Person("library/writer.toml", "state-node"))


def search(words):
    return json.loads(api("GET", None, route="search", q=words)[2])


need(wait_for(lambda: search("first").get("found"), 120), "the room has no catalog")
if CONTROL:
    must(Person("library/writer.toml", "state-node")("put", write("moreau.txt", "Reversed.")))
else:
    print(
        in_node(
            library.person("writer"),
            'console.log(JSON.stringify(await reader.put("moreau.txt", new TextEncoder().encode("Reversed."))));',
        )
    )
time.sleep(12)
page = search("moreau")
verdict(page["found"] == 1, "moreau.txt is found", f"{page['found']} found, at snapshot {page['snapshot']}")
