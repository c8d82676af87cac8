"""A writer on a line of 20 Mbit/s uploads 130 MB. Meanwhile 20 servers are restarted, one at a time, each ready
before the next. With `control` no server is restarted."""

import os
import time

from harness.lines import SLOW_GROUP, slow_sending
from harness.local import Apart
from harness.programs import spawn
from harness.scene import CONTROL, conclude, no_scene, text_of, wait_for, write

library = Apart("--long-documents")
slow_sending(20)
record = os.urandom(130_000_000)
put = spawn(library.writer.words("put", write("record.bin", record)), "put.log", group=SLOW_GROUP)
if not wait_for(lambda: len(library.files("server-00", "volume-")) >= 2, 30):
    no_scene("no chunk arrived")
for server in [] if CONTROL else library.servers[:20]:
    library.stop(server)
    library.start(server)
    library.wait(server)
print("the restarts are over")
time.sleep(12)
if put.poll() is not None:
    no_scene("the upload ended too soon")
code = put.wait()
errors = [line for line in text_of("put.log").splitlines() if "refused" in line]
conclude(
    code != 0,
    f"expected the upload to complete, with 39 servers up throughout; got exit {code} {errors[0].split('record.bin: ')[-1] if errors else ''}",
)
