"""A writer stores a table of 64 MB as text, a quarter of the longest document. Read all at once, it takes about 160
bytes for each of its bytes. This script ends the indexer at 1 GB, as the kernel would.
The control stores a table of 1 MB."""

import os
import random
import time

from harness.clients import names, search, store
from harness.local import Up
from harness.programs import spawn
from harness.scene import CONTROL, conclude, no_scene, text_of

BYTES, ALLOWED = (1 if CONTROL else 64) * 10**6, 10**9
library = Up()
draw = random.Random(1).randrange
rows = [
    f"2019-{draw(1, 13)}-{draw(1, 29)},{'YN'[draw(2)]},{draw(9)},{draw(900)}.{draw(99)},{'MF'[draw(2)]},0,1\n"
    for _ in range(5000)
]
with open("ledger.csv", "w") as file:
    while file.tell() < BYTES:
        file.writelines(rows)
library.writer.must("put", "ledger.csv")
store(library.writer, [{"name": "new.txt", "text": "The marmalade is forfeit."}])


def resident(process):
    try:
        return int(text_of(f"/proc/{process.pid}/statm").split()[1]) * os.sysconf("SC_PAGE_SIZE")
    except OSError:
        return 0


indexer, peak, deadline = spawn(library.admin.words("index"), "indexer.log"), 0, time.time() + 400
while indexer.poll() is None and peak < ALLOWED and time.time() < deadline:
    peak = max(peak, resident(indexer))
    time.sleep(0.05)
indexer.kill()
code, page = indexer.wait(), search(library.reader, "--text", "marmalade")
print(f"index: exit {code}, at most {peak / 1e9:.1f} GB;", text_of("indexer.log").strip()[-200:])
print("search:", names(page), "indexed:", page["indexed"])
expected = (
    f"Expected one document of {BYTES // 10**6} MB to be indexed or cut short within 1 GB, and another to be found"
)
if peak >= ALLOWED:
    conclude(True, f"{expected}; got an indexer that passed 1 GB before it had stored anything.")
if names(page) != ["new.txt"]:
    no_scene(f"`index` ended with {code}")
conclude(False, f"{expected}; got that, in {peak / 1e9:.1f} GB.")
