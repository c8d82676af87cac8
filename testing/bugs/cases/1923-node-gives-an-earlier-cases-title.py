"""A Node program holds a listing. The library turns large, so that nothing refreshes that, and a name then goes to another case.
No search may give the old case's title. control: the program fetches the listing again."""

import json

from harness.clients import store, talk_to_node
from harness.local import Up
from harness.scene import CONTROL, verdict

library = Up("--large-from", 50)
store(library.writer, [{"name": "24-117.txt", "title": "Ash v. Elm"}])
ask = talk_to_node(
    library.reader,
    """let listing = Listing.empty.updated(await reader.updateListing());
await lines.next();
console.log("ready");
if ((await lines.next()).value === "True") listing = listing.updated(await reader.updateListing());
await reader.refresh();
const { documents } = await reader.searchText({ text: "eviction" }, listing);
console.log(JSON.stringify(documents.map(({ details }) => details.title)));""",
)
ask()
store(library.writer, [{"name": f"more-{n}.txt"} for n in range(60)])
library.writer.must("rm", "24-117.txt")
store(library.writer, [{"name": "24-117.txt", "title": "Moreau v. Tilden", "text": "The eviction is quashed."}])
library.admin.must("index")
titles = json.loads(ask(CONTROL))
verdict(titles == ["Moreau v. Tilden"], "Moreau v. Tilden", titles)
