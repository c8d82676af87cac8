"""As in the case of bug 1072, a placeholder takes a deleted document's name in a large library that no indexer follows.
No search lists it, and `unsearched` must not tell which words the deleted one had. In the control `index` runs
after the deletion."""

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
library.writer.store("report.txt", "placeholder")
counts = {word: search(library.reader, "--text", word)["unsearched"] for word in ("lighthouse", "windmill")}
verdict(len(set(counts.values())) == 1, "the same count for both words", counts)
