"""A large library has Smith v. Jones, 1 Ohio St. 3d 2. A Node program searches for Smith v. Jones, 500 U.S. 1, which is another
case. The result must be marked `unconfirmed`. With `outdated` the document has been replaced since it was indexed, and must be
marked so. control: the command searches."""

from harness.clients import in_node, search, store
from harness.local import Up
from harness.scene import CONTROL, sys, verdict

mark = "outdated" if "outdated" in sys.argv else "unconfirmed"
library, typed = Up("--large-from", 0), "Smith v. Jones, 500 U.S. 1"
store(library.writer, [{"name": "smith.txt", "title": "Smith v. Jones", "citations": "1 Ohio St. 3d 2"}])
library.admin.must("index")
if mark == "outdated":
    library.writer.store("smith.txt", "Reversed.", "--keep-details")
source = """const { documents } = await reader.searchText({ names: words[0] }, Listing.empty);
console.log(JSON.stringify(documents.map(({ hint, ...rest }) => rest)));"""
hits = search(library.reader, typed)["documents"] if CONTROL else in_node(library.reader, source, typed)
verdict(all(hit.get(mark) for hit in hits), f"no match that is not marked `{mark}`", hits)
