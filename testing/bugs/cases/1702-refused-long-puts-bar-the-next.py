"""No fault. A clerk's program sends 15 conditional puts of a document of the greatest length, each with an ETag that is out of
date, and gets 412 for each. She then adds a new document of over 16 slots. With `control` the 15 are unconditional, and stored.
Slots have 16 KiB to keep it small: the limit counts chunks, so with the usual slots the same takes 3 GB."""

import os

from harness.clients import room
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, need, verdict

SLOT = 16384
library = Rehearsal(settings=[*LONG_DOCUMENTS, ("slot_bytes = 262144", f"slot_bytes = {SLOT}")])
call = room(library.writer)
tag = call("PUT", "exhibits", b"first")[1]
need(call("PUT", "exhibits", b"second")[0] == 200, "no second version")
print([call("PUT", "exhibits", os.urandom(1020 * SLOT), None if CONTROL else tag)[0] for _ in range(15)])
done = library.writer.put("another", os.urandom(500 * SLOT))
verdict(done.code == 0, "a new document is stored, with all nodes up and nothing else going on", done)
