"""In a large library a ruling was filed with another case's details. It is deleted, and the same bytes are put with
the right ones. The wrong citation still finds it, confirmed and with the wrong title. With `control` it is put again
without the deletion."""

import json

from harness.local import Up
from harness.programs import must
from harness.scene import CONTROL, verdict, write

library = Up("--large-from", 0)


def put(title, citation):
    details = write("details.jsonl", json.dumps({"name": "ruling.txt", "title": title, "citations": [citation]}))
    must(library.writer("put", write("ruling.txt", "Affirmed."), "--details", details))


put("Moreau v. Tilden", "566 U.S. 156")
must(library.admin("index"))
if not CONTROL:
    must(library.writer("rm", "ruling.txt"))
put("State v. Quill", "570 U.S. 1")
found = json.loads(must(library.reader("search", "--json", "566 U.S. 156")).out)["documents"]
verdict(all(one.get("title") != "Moreau v. Tilden" for one in found), "no result with the deleted details", found)
