"""A writer uploads 75 MB (12 chunks) over 20 Mbit/s. Meanwhile servers are cut off for about 2 s each, four at a
time. None restarts, and all 40 are back before the upload ends. The whole file is sent, and then refused. With
`control` the same four servers are cut off each time."""

import os
import time

from harness.lines import SLOW_GROUP, shell, slow_sending
from harness.programs import spawn
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, NEW, PORT, no_scene, read, verdict, write

slow_sending(20)
shell("nft add chain inet slow cut '{ type filter hook input priority 0; }'")
library = Rehearsal(settings=LONG_DOCUMENTS)
record = os.urandom(75_000_000)
put = spawn(
    [NEW, "--profile", "clerk.toml", "--state", "state-clerk", "put", write("record.bin", record)],
    "put.log",
    group=SLOW_GROUP,
)


def chunks():
    return len(set().union(*(library.files(server, "volume-") for server in library.servers)))


for turn in range(10):
    first = PORT + (0 if CONTROL else 4 * turn)
    shell(f"nft add rule inet slow cut tcp dport {first}-{first + 3} reject with tcp reset")
    while chunks() <= turn and put.poll() is None:
        time.sleep(0.05)
    time.sleep(0.8)
    shell("nft flush chain inet slow cut")
    time.sleep(0.5)
if put.poll() is not None:
    no_scene(f"the upload ended too soon: {read('put.log')}")
put.wait()
print("pieces on each server:", [len(library.files(server, "volume-")) for server in library.servers])
verdict(
    put.returncode == 0,
    "it is stored, with 36 servers up throughout",
    f"exit {put.returncode}: {read('put.log').decode()}",
)
