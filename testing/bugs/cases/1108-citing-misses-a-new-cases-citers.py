"""In a large library, a brief cites a case by its citation. The case is stored later. Once the following indexer has
caught up, `--citing` finds nothing, and says that nothing is unsearched. Small slots only make an index of over 256
blocks quick to build. In the control the case is stored first."""

from harness.clients import names, search, store
from harness.documents import fillers
from harness.local import Up
from harness.scene import CONTROL, no_scene, verdict, wait_for

CASE = {
    "name": "ruling.txt",
    "title": "Moreau v. Tilden",
    "citations": ["12 Ohio St. 3d 345"],
    "court": "Supreme Court of Ohio",
    "date": "1984",
    "text": "The eviction is quashed.",
}
library = Up("--large-from", 0, "--slot-bytes", 12288)
store(
    library.writer,
    fillers(1200, 90)
    + [{"name": "brief.txt", "text": "The notice was void. See 12 Ohio St. 3d 345."}]
    + [CASE] * CONTROL,
)
library.follow()
if not wait_for(lambda: "brief.txt" in library.reader("search", "--text", "void").out, 90):
    no_scene("the library was not indexed")
if not CONTROL:
    store(library.writer, [CASE])
if not wait_for(lambda: names(search(library.reader, "--text", "quashed")) == ["ruling.txt"], 60):
    no_scene("the indexer did not catch up")
print("by its citation:", names(search(library.reader, "--text", "12 Ohio St. 3d 345")))
wait_for(lambda: names(search(library.reader, "--citing", "ruling.txt")), 20)
page = search(library.reader, "--citing", "ruling.txt")
print("the command:", library.reader("search", "--citing", "ruling.txt"))
verdict(names(page) == ["brief.txt"], "brief.txt", f"{names(page)}, with unsearched={page['unsearched']}")
