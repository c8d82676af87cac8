"""`replace-root --stolen` runs from a backup that is older than a declared loss, and drops that declaration. One
given-up disk then turns up. All other servers are blocked, and `status` tells their operators to restart them. That
drops what was acknowledged since the loss. In the control the backup is from after the declaration."""

import os
import shutil
import time

from harness.programs import Person, must, tenant, until
from harness.rehearsal import RECOVERY, Rehearsal
from harness.scene import CONTROL, put_back, verdict, write

library = Rehearsal(10)
library.put("brief.txt", "first")
shutil.copytree("tenant", "backup")
library.lose(lambda: [library.put("brief.txt", f"given up {n}") for n in range(8)])
library.put("brief.txt", "after the loss")
if not CONTROL:
    put_back("backup", "tenant")
print("replace-root:", tenant("replace-root", "--stolen", *RECOVERY))
must(until(lambda: library.do("recover-register", "librarian")))
library.put("note.txt", "a note")

files = set(os.listdir("server-1/data")) - set(os.listdir("server-1/given-up"))
library.stop("server-0")
put_back("server-0/given-up", "server-0/data")
library.start("server-0")
time.sleep(8)
library.writer("put", write("later.txt", "later"))
status = library.admin("status").out
print("status:", *status.splitlines()[1:3], *status.splitlines()[-3:], sep="\n")
for line in status.splitlines():
    if "restart this server" in line:
        node = "server-" + line.split()[1]
        library.stop(node)
        library.start(node)
        time.sleep(0.5)
if "recover-register" in status:
    print("recover-register:", until(lambda: library.do("recover-register", "librarian"), 10))
device = Person("registrar.toml", "new-device")
got = until(lambda: device("get", "note.txt"), 25)
print("ls:", device("ls"))
print("brief.txt:", device("get", "brief.txt"))
if got.code:
    library.stop(*library.all)
    print(
        "salvage:",
        library.do("salvage", *(node + "/data" for node in library.servers), "--recovery", *RECOVERY, "-o", "salvaged"),
    )
    print(
        f"of the {len(files)} files that server 1 had stored since the loss, {len(files & set(os.listdir('server-1/data')))} are left"
    )
verdict(got.out == "a note", "the acknowledged note.txt", got)
