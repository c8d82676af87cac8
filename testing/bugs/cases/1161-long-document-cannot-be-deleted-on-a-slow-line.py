"""The librarian has a line of 50 Mbit/s. One of 24 long documents that were uploaded together is deleted, and then
purged. With `control` only 12 were uploaded, so that each has a row of its own."""

import os
import time

from harness.lines import SLOW_GROUP, slow_sending
from harness.local import Apart
from harness.programs import spawn
from harness.scene import CONTROL, conclude, write

library = Apart("--long-documents", begin=False)
library.start(*library.servers, *library.relays)
library.start(*library.librarians, group=SLOW_GROUP)
library.wait(*library.nodes)
for number in range(12 if CONTROL else 24):
    write(f"scans/{number:02}.bin", os.urandom(3_900_000))
library.writer.must("put", "scans")
slow_sending(50)
library.writer.must("put", write("another.bin", os.urandom(3_900_000)))
print("on the slow line, a new document of the same size is stored")

for who, command in [("writer", "rm"), ("admin", "purge")]:
    note = library.writer.on("other").words("put", write("note.txt", os.urandom(8).hex().encode()))
    began, other = time.time(), spawn(["sh", "-c", 'sleep 3; exec "$@"', "sh", *note])
    code, _, errors = library.person(who)(command, "03.bin")
    print(f"{command} exits with {code} after {time.time() - began:.0f} s. {errors[:70]}")
    print(f"a put of 16 bytes from another device meanwhile exits with {other.wait()}")
    if code == 0:
        conclude(False, "expected the document to be deleted; it is")
    time.sleep(12)
code = library.reader("get", "--long", "03.bin").code
conclude(
    code == 0, f"expected a deletion to complete with all nodes up; got 2 refusals, and `get` still exits with {code}"
)
