"""A Node program searches the text with a filter for one court, as the README says. 5 of 60 matching rulings are that court's.
In a large library it must get them, or be told that the answer is not whole. control: the library is small."""

from harness.clients import in_node, store
from harness.local import Up
from harness.scene import CONTROL, verdict

library = Up(*([] if CONTROL else ["--large-from", 0]))
many = [
    {"name": f"a{n}.txt", "text": "Eviction eviction eviction.", "court": "Supreme Court of Texas"} for n in range(55)
]
few = [
    {
        "name": f"b{n}.txt",
        "text": "The eviction is quashed, and the case is sent back.",
        "court": "Supreme Court of Ohio",
    }
    for n in range(5)
]
store(library.writer, many + few)
library.admin.must("index")
got = in_node(
    library.reader,
    """await reader.refresh();
const listing = reader.about.isLarge ? Listing.empty : Listing.empty.updated(await reader.updateListing());
const found = await reader.searchText({ text: "eviction" }, listing, ({ details }) => details.court?.includes("Ohio"));
console.log(JSON.stringify({ ...found, documents: found.documents.map(({ name }) => name) }));""",
)
print("the command:", library.reader("search", "--text", "eviction", "--court", "Ohio"))
verdict(got.get("cutShort") or (got["total"], len(got["documents"])) == (5, 5), "the 5 of Ohio, or cutShort", got)
