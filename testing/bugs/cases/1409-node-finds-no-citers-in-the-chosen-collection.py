"""A Node program chooses Housing, and asks what cites a ruling there. That takes `inCollection`, so the error must name it, and the
same search with it must find the citer. With `misspelled` the library has no such document, which must not read as "nothing cites
it". control: it adds `inCollection` from the start."""

import json

from harness.clients import in_node
from harness.local import Up
from harness.scene import CONTROL, sys, verdict, write

library = Up("--collections", "Housing")
clerk = library.person("writer-Housing")
records = [
    {
        "name": "lafler.txt",
        "title": "Lafler v. Cooper",
        "citations": "566 U.S. 156",
        "date": "2012",
        "text": "Vacated.",
    },
    {"name": "brief.txt", "text": "See Lafler v. Cooper, 566 U.S. 156 (2012)."},
]
clerk.must("import", write("records.json", json.dumps(records)), "--collection", "Housing")
library.admin.must("index")
source = """await reader.choose("Housing");
const listing = Listing.empty.updated(await reader.updateListing());
const citers = ({ documents }) => documents.map(({ name }) => name);
const outcome = await reader.searchText(JSON.parse(words[0]), listing).then(citers, (it) => `${it.kind}: ${it.message}`);
console.log(JSON.stringify(outcome));"""


def citers(name, **options):
    return in_node(clerk, source, json.dumps({"citing": name, **options}))


if "misspelled" in sys.argv and not CONTROL:
    found = citers("laffler.txt", inCollection=True)
    verdict(found == "input: the chosen collection has no such document", "that error", found)
first = "input: `inCollection: true`" if CONTROL else str(citers("lafler.txt"))
second = citers("lafler.txt", inCollection=True)
is_advised = first.startswith("input: ") and "`inCollection: true`" in first
verdict(is_advised and second == ["brief.txt"], "advice, and with it brief.txt", f"{first}, and then {second}")
