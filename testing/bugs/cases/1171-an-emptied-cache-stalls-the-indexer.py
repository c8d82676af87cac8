"""The files of a following indexer's cache are removed, as by a cleaner of old files. Each update then finds only
the first few that are missing, and fails. Updates come up to a minute apart, so the index stands still for about a
minute for every few documents. The control leaves the cache alone."""

import glob
import os
import re
import time

from harness.clients import names, search, store
from harness.local import Up
from harness.scene import CONTROL, conclude, no_scene, text_of, wait_for

COUNT, PATIENCE = 400, 150
library = Up("--large-from", "0")
store(
    library.writer,
    [{"name": f"case-{n}.txt", "text": f"The judgment in matter {n} is affirmed."} for n in range(COUNT)],
)
indexer = library.follow()
if not wait_for(lambda: search(library.reader, "--text", "affirmed")["total"] == COUNT, 60):
    no_scene("the first index was not made")


def cached():
    return [
        path for path in glob.glob("state-indexer/texts-*/*") if re.fullmatch("[0-9a-f]{64}", os.path.basename(path))
    ]


if len(cached()) != COUNT:
    no_scene(f"the cache has {len(cached())} texts")
if not CONTROL:
    for path in cached():
        os.remove(path)

store(library.writer, [{"name": "new.txt", "text": "The marmalade is forfeit."}])
began = time.time()
found = wait_for(lambda: names(search(library.reader, "--text", "marmalade")) == ["new.txt"], PATIENCE, pause=3)
print(*text_of("indexer.log").splitlines()[-3:], sep="\n")
expected = "Expected a new document to be found within a minute or two"
if found:
    conclude(False, f"{expected}; got it after {time.time() - began:.0f} s.")
failures = text_of("indexer.log").count("has lost")
conclude(
    True,
    f"{expected}; got nothing in {PATIENCE} s: {failures} updates failed, and had read {len(cached()) - 1} of the {COUNT} lost texts again.",
)
