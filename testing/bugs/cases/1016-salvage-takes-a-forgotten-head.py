"""The librarian and one server share a site, 100 ms from the rest. That site goes dark in the middle of a commit,
and the register is lost. `recover-register` goes on from the other 9, and the next upload is acknowledged under the
number of the forgotten commit. `salvage` from all 10 folders must have that upload. With `control` the dark site's
folder is left out."""

import os
import resource
import signal
import time

from harness.lines import Line
from harness.programs import end, must, run, spawn, until
from harness.rehearsal import RECOVERY, Rehearsal
from harness.scene import CONTROL, NEW, PORT, missed_the_moment, no_scene, read, verdict, write

resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
lone, lines = "server-9", [Line(PORT + share) for share in range(9)]


def set_lines(delay, is_dark):
    for line in lines:
        line.delay_up, line.is_dark = delay, is_dark


library = Rehearsal(10, behind=[f"server-{share}" for share in range(9)])
library.put("order.txt", "in force")
time.sleep(2)


def heads(node):
    return [read(f"{node}/data/head-{which}") for which in (0, 1)]


before = {node: heads(node) for node in library.servers}
set_lines(0.1, False)
unlucky = spawn(
    [NEW, "--profile", "clerk.toml", "--state", "state-unlucky", "put", write("draft.txt", "never acknowledged")],
    "put.log",
)
while heads(lone) == before[lone]:
    if unlucky.poll() is not None:
        no_scene(read("put.log"))
set_lines(0.1, True)
library.kill(lone, "librarian")
end(unlucky, signal.SIGKILL)
time.sleep(0.5)
set_lines(0, False)
time.sleep(1)
if any(heads(node) != before[node] for node in library.servers[:9]):
    missed_the_moment("the site went dark too late")

os.remove("librarian/data/register")
print("recover-register:", must(until(lambda: run("recover-register", "librarian"))))
library.start("librarian")
print("the next upload:", library.put("order.txt", "vacated"))
if must(library.admin("get", "order.txt")).out != "vacated":
    no_scene("the upload cannot be read")
library.stop(*list(library.running))

folders = [f"{node}/data" for node in library.servers if not (CONTROL and node == lone)]
print("salvage:", salvage := run("salvage", *folders, "--recovery", *RECOVERY, "-o", "salvaged"))
held = {name: read(f"{folder}/{name}").decode() for folder, _, names in os.walk("salvaged/documents") for name in names}
verdict(
    held.get("order.txt") == "vacated", "order.txt holds the acknowledged 'vacated'", f"exit {salvage.code}, and {held}"
)
