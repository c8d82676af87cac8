"""In a large library the following indexer is restarted. A document that is stored then is not found until all is
indexed anew, and meanwhile the search says that nothing is unsearched. The control leaves the indexer running."""

import time

from harness.clients import names, search, store
from harness.documents import fillers
from harness.local import Up
from harness.programs import end
from harness.scene import CONTROL, no_scene, text_of, verdict, wait_for

library = Up("--large-from", 0, "--slot-bytes", 12288)
store(library.writer, fillers(10000, 300) + [{"name": "brief.txt", "text": "The notice was void."}])
indexer, began = library.follow(), time.time()
if not wait_for(lambda: "brief.txt" in library.reader("search", "--text", "void").out, 240):
    no_scene("the library was not indexed")
print(f"the first index took {time.time() - began:.0f} s")
time.sleep(5)
if not CONTROL:
    end(indexer)
    library.follow()
store(library.writer, [{"name": "ruling.txt", "text": "The eviction is quashed."}])
began, silent_for = time.time(), 0
while (asked := time.time() - began) < 45 and not names(page := search(library.reader, "--text", "quashed")):
    silent_for = asked if not page["unsearched"] else silent_for
    time.sleep(1)
print(text_of("indexer.log")[-1000:])
verdict(
    silent_for < 15,
    "it to be found, or counted as unsearched, within 15 s",
    f"nothing and unsearched=0 for {silent_for:.0f} s",
)
