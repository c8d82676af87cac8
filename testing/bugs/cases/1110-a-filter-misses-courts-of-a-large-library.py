"""A large library's index tells only so many courts apart. A filter by court or year lets all documents of the
others through to the twelve records that are judged, and the search by name then ends as if it were complete. The
library has 120 courts with a ruling in each of 40 years. In the control it has 30 such courts."""

from harness.clients import all_pages, names, search, store
from harness.local import Up
from harness.scene import CONTROL, conclude, no_scene

COURTS = 30 if CONTROL else 120


def ordinal(n):
    return f"{n}{'th' if n % 100 in (11, 12, 13) else {1: 'st', 2: 'nd', 3: 'rd'}.get(n % 10, 'th')}"


def court(n):
    return f"Court of Common Pleas for the {ordinal(n)} Judicial District"


library = Up("--large-from", "0")
store(
    library.writer,
    [
        {"name": f"ruling-{n}-of-{year}.txt", "title": "Moreau v. Tilden", "court": court(n), "date": str(year)}
        for n in range(1, COURTS + 1)
        for year in range(1980, 2020)
    ],
)
library.admin.must("index")
if f"ruling-{COURTS}-of-2012.txt" not in names(search(library.reader, f"ruling-{COURTS}-of-2012.txt")):
    no_scene("the last court's ruling was not indexed")

wrong = []
for words, count in (
    (["--court", court(COURTS)], 40),
    (["Moreau v. Tilden", "--court", court(COURTS), "--year", "2012"], 1),
    (["Moreau v. Tilden", "--year", "2012"], COURTS),
):
    hits, last = all_pages(library.reader, *words)
    print(
        f"{words}: {len(hits)} of {count}, and the last page has",
        {key: last.get(key) for key in ("total", "next", "cut_short")},
    )
    if len(hits) < count and not last.get("cut_short"):
        wrong.append(f"{len(hits)} of {count}")
print("the command:", library.reader("search", "Moreau v. Tilden", "--court", court(COURTS), "--year", "2012"))
text = search(library.reader, "--text", "affirmed", "--court", court(COURTS), "--year", "2012")
print(
    "the same filters on a search of the text, which one document passes:",
    {"found": text["found"], "first page": names(text)},
)
expected = "Expected each filtered search to list its matches, or to say cut_short"
if wrong:
    conclude(True, f"{expected}; got {', '.join(wrong)}, with no next page and no cut_short.")
conclude(False, f"{expected}; got that.")
