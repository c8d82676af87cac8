"""An indexed library turns large. Until the indexer has made its new index, a Node program searches the text as the README says, with
`Listing.empty`. It must find the ruling, or be told that the search is not whole. control: the indexer has caught up."""

from harness.clients import in_node, store
from harness.local import Up
from harness.scene import CONTROL, need, verdict

library = Up("--large-from", 50)
store(library.writer, [{"name": "ruling.txt", "text": "The eviction is quashed."}])
library.admin.must("index")
store(library.writer, [{"name": f"more-{n}.txt"} for n in range(60)])
if CONTROL:
    library.admin.must("index")
got = in_node(
    library.reader,
    """await reader.refresh();
const { isLarge } = reader.about;
const found = await reader.searchText({ text: "eviction" }, Listing.empty).catch(({ kind }) => ({ failed: kind, documents: [] }));
console.log(JSON.stringify({ isLarge, ...found, documents: found.documents.map(({ name }) => name) }));""",
)
need(got["isLarge"], "the library is not large")
print("the command:", library.reader("search", "--text", "eviction"))
is_told = got.get("failed") or got.get("cutShort") or got.get("unsearched") or "indexed" not in got
verdict(got["documents"] == ["ruling.txt"] or is_told, "ruling.txt, or word that the search is not whole", got)
