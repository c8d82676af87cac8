"""Six servers are paused during a long upload, and resume after the document has been purged. The purge says of
each: "It erases its pieces when it has caught up." They catch up, and keep them. With `control` they are paused only
after the upload."""

import os
import signal
import time

from harness.programs import must, spawn
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, NEW, missed_the_moment, no_scene, read, verdict, write

library = Rehearsal(settings=LONG_DOCUMENTS)
away = library.servers[:6]


def wide(node):
    return {name for name in library.files(node, "volume-") if os.path.getsize(f"{node}/data/{name}") > 100_000}


def send(number):
    return [library.running[node].send_signal(number) for node in away]


upload = spawn(
    [NEW, "--profile", "clerk.toml", "--state", "state-clerk", "put", write("sealed.bin", os.urandom(60 << 20))],
    "put.log",
)
while not CONTROL and not all(library.files(node, "volume-") for node in away):
    if upload.poll() is not None:
        no_scene(read("put.log")) if upload.returncode else missed_the_moment("the upload was over")
    time.sleep(0.002)
if not CONTROL:
    send(signal.SIGSTOP)
if upload.wait(100):
    no_scene(read("put.log"))
send(signal.SIGSTOP)
pieces = wide("server-39")
print(
    f"the document has {len(pieces)} pieces on each server. purge:",
    must(library.admin("purge", "sealed.bin")).err.splitlines()[:3],
)
# Long enough that they catch up from a checkpoint.
library.put("later.txt", "Later.")
time.sleep(30)
send(signal.SIGCONT)
time.sleep(2)
library.wait(*away)
time.sleep(40)
kept = {
    node: len(pieces & library.files(node, "volume-"))
    for node in library.servers
    if pieces & library.files(node, "volume-")
}
verdict(not kept, "no piece on any server, 40 s after all have caught up", f"pieces on {kept}")
