"""In a large library a search by name judges twelve records, and ends if one of them does not match. It then says
that it is complete. Short titles with only the rarer word outrank a long title that has every typed word. The
control has no such short titles."""

import json

from harness.clients import all_pages, names, search, store
from harness.local import Up
from harness.scene import CONTROL, conclude, no_scene

library = Up("--large-from", "0")
WANTED = "Board of Education of Larkspur Village Central School District v. Okonkwo"
records = [{"name": "wanted.txt", "title": WANTED}]
# As in any library of rulings, some words are common and a surname is rare.
records += [{"name": f"school-{n}.txt", "title": f"Riverton School District v. Pupil {n}"} for n in range(600)]
records += [{"name": f"other-{n}.txt", "title": f"Moreau v. Tenant {n}"} for n in range(900)]
if not CONTROL:
    records += [{"name": f"namesake-{n}.txt", "title": "Okonkwo v. Tilden"} for n in range(12)]
store(library.writer, records)
library.admin.must("index")
if "wanted.txt" not in names(search(library.reader, "wanted.txt")):
    no_scene("the document was not indexed")

TYPED = "Okonkwo v. School"
hits, last = all_pages(library.reader, TYPED)
print("the last page:", json.dumps({**last, "documents": names(last)}))
print("the command:", library.reader("search", TYPED))
expected = f"Expected {TYPED!r} to find {WANTED!r}, or to say cut_short"
if "wanted.txt" in [hit["name"] for hit in hits] or last.get("cut_short"):
    conclude(False, f"{expected}; got that.")
conclude(True, f"{expected}; got {len(hits)} results, no next page and no cut_short.")
