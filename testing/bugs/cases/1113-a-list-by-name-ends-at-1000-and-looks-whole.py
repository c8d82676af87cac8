"""In a large library a search by name, court or year ends after about 1,000 results. Its last page has no `next` and
no `cut_short`, and gives that number as the total. The control has fewer than 1,000 matches."""

from harness.clients import all_pages, search, store
from harness.local import Up
from harness.scene import CONTROL, conclude

COUNT = 999 if CONTROL else 1500
library = Up("--large-from", "0")
store(
    library.writer, [{"name": f"case-{n}.txt", "title": f"Moreau v. Tenant {n}", "date": "2012"} for n in range(COUNT)]
)
library.admin.must("index")

wrong = []
for words in (["--year", "2012"], ["moreau"]):
    # It skips to near the end only to save 80 searches.
    _, last = all_pages(library.reader, *words, first=search(library.reader, *words, "--offset", "984"))
    print(words, "ends with", {key: last.get(key) for key in ("total", "found", "next", "cut_short")})
    print("the command's remarks on that page:", repr(library.reader("search", *words, "--offset", "996")[2]))
    if last["total"] != COUNT and not last.get("cut_short"):
        wrong.append(last["total"])
expected = f"Expected the last page to count {COUNT} matches, or to say cut_short"
if wrong:
    conclude(True, f"{expected}; got totals of {wrong}, no next page and no cut_short.")
conclude(False, f"{expected}; got that.")
