"""`sync --delete` is killed just after its deletion was committed, and is repeated at once. The repeat exits with 0.
A read that starts after that must not bring the deleted document. The reader is an open local API. With `control`
the first sync is not killed."""

import glob
import os
import subprocess
import time

from harness.clients import room
from harness.local import Up
from harness.programs import spawn
from harness.scene import CONTROL, need, verdict, write

ROUNDS = 10


library = Up()
for number in range(3 * ROUNDS):
    write(f"briefs/{number}.txt", f"brief {number}")
library.writer.must("sync", "briefs")
api, stale = room(library.writer.on("reader-with-a-room")), 0


def seen():
    return max(map(os.path.basename, glob.glob("library.writer/*/marks/*")), default="")


for number in range(ROUNDS):
    name = f"{number}.txt"
    need(api("GET", name)[0] == 200, "the document cannot be read")
    time.sleep(1.3)
    library.writer.must("ls")
    os.remove(f"briefs/{name}")
    before = seen()
    first = spawn(
        library.writer.words("sync", "briefs", "--delete"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    while first.poll() is None and (CONTROL or seen() <= before):
        time.sleep(0.002)
    first.kill()
    first.wait()
    counts = library.writer.must("sync", "briefs", "--delete", "--json").out.strip()
    status = api("GET", name)[0]
    print(
        f"the first sync ended with {first.returncode}, the repeat with 0 and {counts}; then GET {name} gave {status}"
    )
    stale += status == 200
verdict(stale == 0, "404 once a sync has exited with 0", f"the deleted document in {stale} of {ROUNDS} rounds")
