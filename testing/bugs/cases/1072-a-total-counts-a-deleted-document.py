"""In a large library that no indexer follows, `total` counts a deleted document for as long as it is beyond the page.
So it tells that document's words. In the control `index` runs after the deletion."""

from harness.clients import search, store
from harness.local import Up
from harness.scene import CONTROL, verdict

library = Up("--large-from", 0)
store(
    library.writer, [{"name": "report.txt", "text": "He lives in the lighthouse."}, {"name": "a", "text": "Granted."}]
)
library.admin.must("index")
library.writer.must("rm", "report.txt")
if CONTROL:
    library.admin.must("index")
counts = {word: search(library.reader, "--text", word, "--offset", 12)["total"] for word in ("lighthouse", "windmill")}
verdict(len(set(counts.values())) == 1, "the same count for both words", counts)
