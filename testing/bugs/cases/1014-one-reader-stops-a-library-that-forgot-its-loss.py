"""`replace-root --stolen` runs from a backup that is older than a declared loss, and drops that declaration. A
device that saw a given-up snapshot, and has been off since, then runs one `get`. From then on nobody can read or
write. In the control the backup is from after the declaration."""

import shutil

from harness.programs import must, tenant, until
from harness.rehearsal import RECOVERY, Rehearsal
from harness.scene import CONTROL, put_back, verdict, write

library = Rehearsal(10)
ada = library.issue("ada")
library.put("brief.txt", "first")
shutil.copytree("tenant", "backup")
library.lose(lambda: [library.put("brief.txt", f"given up {n}") for n in range(8)] + [must(ada("get", "brief.txt"))])
library.put("brief.txt", "after the loss")
if not CONTROL:
    put_back("backup", "tenant")
print("replace-root:", replaced := tenant("replace-root", "--stolen", *RECOVERY))
must(until(lambda: library.do("recover-register", "librarian")))
library.put("note.txt", "a note")
must(until(lambda: library.admin("get", "brief.txt")))

print("ada's get:", ada("get", "brief.txt"))
got = until(lambda: library.admin("get", "brief.txt"), 30)
stored = library.writer("put", write("later.txt", "later"))
print("put:", stored)
print("status:", *library.admin("status").out.splitlines()[-6:], sep="\n")
verdict(
    got.out == "after the loss" and stored.code == 0,
    "others to go on reading and writing",
    f"put exit {stored.code}; get {got}",
)
