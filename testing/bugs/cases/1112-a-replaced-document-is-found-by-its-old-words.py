"""In a large library a document is replaced by a redacted copy, which keeps its details. Until the index is next
updated, a search for the redacted phrase lists it as a match, with no mark. The control does the same in a small
library."""

import json

from harness.clients import names, search, store
from harness.local import Up
from harness.scene import CONTROL, conclude, no_scene, write

library = Up(*[] if CONTROL else ["--large-from", "0"])
store(
    library.writer,
    [{"name": "ruling.txt", "title": "Moreau v. Tilden", "text": "The informant Odile Varga was believed."}],
)
library.admin.must("index")
if names(search(library.reader, "--text", '"Odile Varga"')) != ["ruling.txt"]:
    no_scene("the first version was not found")
write("ruling.txt", "The informant was believed.")
library.writer.must("put", "ruling.txt", "--keep-details")

page = search(library.reader, "--text", '"Odile Varga"')
print("search:", json.dumps(page))
print("the command:", library.reader("search", "--text", '"Odile Varga"'))
print("get:", library.reader.must("get", "ruling.txt"))
expected = "Expected no match for words that the document no longer has, or one marked as outdated"
if any(not hit.get("outdated") for hit in page["documents"]):
    conclude(True, f"{expected}; got ruling.txt as a plain match, with unsearched={page['unsearched']}.")
conclude(False, f"{expected}; got that.")
