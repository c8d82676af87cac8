"""The tenant raises `restore_days` after its backup. `replace-root --stolen` keeps the longer time in the roster,
but leaves the shorter one in library.toml. The next change of a machine then erases the kept versions. The control
mends library.toml by hand."""

import shutil
import time

from harness.programs import must, tenant, until
from harness.rehearsal import RECOVERY, Rehearsal
from harness.scene import CONTROL, edit, no_scene, put_back, text_of, verdict

SHORT, LONG = "restore_days = 0.00005", "restore_days = 30"
library = Rehearsal(10, settings=[(LONG, SHORT)])
shutil.copytree("tenant", "backup")
edit("tenant/library.toml", SHORT, LONG)
must(tenant("sign"))
must(tenant("publish"))
library.put("brief.txt", "the true brief")
library.put("brief.txt", "forged")

put_back("backup", "tenant")
print("replace-root:", must(tenant("replace-root", "--stolen", *RECOVERY)))
must(until(lambda: library.do("recover-register", "librarian")))
if "restorable" not in must(until(lambda: library.admin("log", "brief.txt"))).out:
    no_scene("no version was kept")
if CONTROL and SHORT in text_of("tenant/library.toml"):
    edit("tenant/library.toml", SHORT, LONG)
library.init("relay-2", 95, "tenant/cards/relays/b.toml", "--relay", "--operator", "Test")
print("sign:", signed := tenant("sign"))
if signed.code == 0:
    print("publish:", tenant("publish"))
for n in range(10):
    library.put(f"note-{n}.txt", "a note")
    time.sleep(2)
restored = library.admin("restore", "brief.txt")
got = library.admin("get", "brief.txt")
verdict(
    got.out == "the true brief", "the version from before the theft to be restored", f"restore {restored}; get {got}"
)
