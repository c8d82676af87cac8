"""In a large library a stored citation whose form the parser does not know is given no label, so it finds nothing.
The control makes the same searches in a small library."""

from harness.clients import names, search, store
from harness.local import Up
from harness.scene import CONTROL, conclude, no_scene

CITATIONS = ["PLR 201913756", "45 C.F.R. § 164.512", "B278777"]
library = Up(*[] if CONTROL else ["--large-from", "0"])
store(
    library.writer,
    [
        {"name": f"ruling-{'abc'[n]}.txt", "title": "Moreau v. Tilden", "citations": [one]}
        for n, one in enumerate(CITATIONS)
    ],
)
library.admin.must("index")
if len(names(search(library.reader, "moreau"))) != len(CITATIONS):
    no_scene("the documents were not indexed")

missed = []
for n, one in enumerate(CITATIONS):
    page = search(library.reader, one)
    print(
        f"{one}: {names(page)}, cut_short={page.get('cut_short', False)}, not_understood={page.get('not_understood', [])}"
    )
    missed += [one] * (f"ruling-{'abc'[n]}.txt" not in names(page))
print("the command:", library.reader("search", CITATIONS[0]))
conclude(
    missed,
    f"Expected each stored citation, typed exactly, to find its document; got {len(missed)} of {len(CITATIONS)} that found nothing.",
)
