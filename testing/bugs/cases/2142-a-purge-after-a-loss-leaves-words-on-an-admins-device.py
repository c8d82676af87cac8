"""docs/undoing.md: when a device hears of a purge, "an admin's device also drops the words that `index` had kept there". A deputy has run
`index`, the library goes back to a backup, and she accepts the loss. Another admin then purges a document that outlived the loss. Her
device holds the purge's number against one from before the loss, and keeps the words. control: there is no loss."""

import glob
import hashlib

from harness.programs import must, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, need, verdict

SECRET = b"The child lives at the refuge."
library = Rehearsal(10)
library.put("sealed.txt", SECRET)
deputy = library.issue("deputy", "admin")


def words_kept():
    return glob.glob("state-deputy/**/" + hashlib.sha256(SECRET).hexdigest(), recursive=True)


def writes():
    for n in range(20):
        library.put(f"ruling-{n}.txt", f"Dismissed, {n}.")
    deputy.must("index")


writes() if CONTROL else library.lose(writes)
deputy.must("accept-loss")
need(words_kept(), "her device never had the words")
must(until(lambda: library.admin("purge", "sealed.txt"), 120))
for words in (["ls"], ["log"], ["export", "after"]):
    must(deputy(*words))
verdict(
    not words_kept(), "a device that has heard of the purge has none of the document's words", words_kept() or "none"
)
