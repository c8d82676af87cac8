"""An export is killed half way. Later one server is paused while a document is purged. The purge exits with 0, and
says of it: "It erases its pieces when it has caught up." It catches up, is ready, and keeps its piece for the dead
export. With `control` the export is left to finish."""

import os
import signal
import time

from harness.programs import end, must, spawn, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, NEW, no_scene, read, verdict, write

library, node = Rehearsal(10), "server-0"
for n in range(150):
    write(f"cases/{n}.bin", os.urandom(200_000))
must(until(lambda: library.writer("put", "cases")))
time.sleep(2)
before = library.files(node, "piece-")
library.put("sealed.txt", os.urandom(50_000).hex())
time.sleep(2)
pieces = library.files(node, "piece-") - before

export = spawn([NEW, "--profile", "registrar.toml", "--state", "state-export", "export", "backup"], "export.log")
while not os.path.exists("backup/documents"):
    time.sleep(0.001) if export.poll() is None else no_scene(read("export.log"))
if CONTROL:
    export.wait()
end(export, signal.SIGKILL)
if not pieces or os.path.exists("backup/index.jsonl") != CONTROL:
    no_scene("the export was not killed in time")

library.running[node].send_signal(signal.SIGSTOP)
# Long enough that the commits do not wait for it in its sockets.
time.sleep(15)
library.put("before.txt", "Before.")
print("purge:", must(library.admin("purge", "sealed.txt")))
library.put("later.txt", "Later.")
time.sleep(20)
library.running[node].send_signal(signal.SIGCONT)
time.sleep(2)
library.wait(node)
time.sleep(40)
kept = [node for node in library.servers if pieces & library.files(node, "piece-")]
verdict(not kept, "no piece on any server, 40 s after all have caught up", f"pieces on {kept}")
