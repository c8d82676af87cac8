"""In a large library a document is deleted, and another case is stored under its name. Until the index is next
updated, a search shows the deleted case's title and citation for that name, confirmed and not marked as outdated.
The control replaces the document without deleting it first."""

import json

from harness.clients import names, search, store
from harness.local import Up
from harness.scene import CONTROL, conclude, no_scene, text_of, write

library = Up("--large-from", "0")
store(
    library.writer,
    [
        {
            "name": "ruling.txt",
            "title": "Moreau v. Tilden",
            "citations": ["12 Ohio St. 3d 345"],
            "text": "Moreau is evicted.",
        }
    ],
)
library.admin.must("index")
if names(search(library.reader, "12 Ohio St. 3d 345")) != ["ruling.txt"]:
    no_scene("the first case was not found")

write("ruling.txt", "Quill is acquitted.")
write("list.csv", "name,title,citations\nruling.txt,State v. Quill,77 Ohio St. 3d 901\n")
if not CONTROL:
    library.writer.must("rm", "ruling.txt")
library.writer.must("put", "ruling.txt", "--details", "list.csv")

hits = search(library.reader, "12 Ohio St. 3d 345")["documents"]
print("search:", json.dumps(hits))
print("the command:", library.reader("search", "12 Ohio St. 3d 345"))
library.reader.must("get", "ruling.txt", "-o", "got.txt")
print("get:", text_of("got.txt"))
expected = "Expected no result, or one marked as outdated and without the old details"
if any("Moreau" in json.dumps(hit) or not hit.get("outdated") for hit in hits):
    conclude(
        True,
        f"{expected}; got ruling.txt, which is State v. Quill, as a confirmed match titled {hits[0].get('title')!r}.",
    )
conclude(False, f"{expected}; got that.")
