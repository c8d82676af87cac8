"""A Node program chooses Housing, and asks what cites a ruling there, as the package's README shows. With `misspelled` the
library has no such document, which must not read as "nothing cites it". control: it adds `inCollection`, which only a type names."""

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
is_misspelled = "misspelled" in sys.argv and not CONTROL
subject = {"citing": "laffler.txt" if is_misspelled else "lafler.txt"}
if CONTROL or is_misspelled:
    subject["inCollection"] = True
source = """await reader.choose("Housing");
const listing = Listing.empty.updated(await reader.updateListing());
console.log(JSON.stringify(await reader.searchText(JSON.parse(words[0]), listing).catch(({ kind }) => ({ kind }))));"""
found = in_node(clerk, source, json.dumps(subject))
if is_misspelled:
    verdict(any(value for key, value in found.items() if key != "indexed"), "an error, or a mark", found)
verdict(found.get("total") == 1 or (not CONTROL and found == {"kind": "input"}), "brief.txt, or an error", found)
