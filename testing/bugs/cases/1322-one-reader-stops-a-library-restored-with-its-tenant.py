"""The whole library goes back to a backup, with the tenant's folder. Two rosters had been published since, and Ada's device
has read under the last. The tenant declares the loss, and the library works. Then she runs `get`. Everybody else must go on.
With `signed` the restored folder first publishes another roster. With `twice` that backup has declared a loss before.
With `control` no roster is published between the backup and the loss."""

import shutil
import time

from harness.programs import must, run, tenant, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, put_back, sys, verdict

ROSTERS = 0 if CONTROL else 3 if "signed" in sys.argv else 2
began = time.time()
library = Rehearsal(10)
ada = library.issue("ada", "writer")
library.put("ruling.txt", "Affirmed.")
time.sleep(1)
library.stop(*library.all)
for folder in *library.all, "tenant":
    shutil.copytree(folder, f"backup/{folder}")
library.start(*library.all)
library.wait(*library.all)
if "twice" in sys.argv:
    put_back("backup/tenant", "tenant")
    must(tenant("declare-loss"))
first_use = time.time()
for _ in range(ROSTERS):
    must(tenant("turn-keys"))
for draft in range(5):
    library.put("lost.txt", f"Draft {draft}.")
must(ada("get", "lost.txt"))
library.stop(*library.all)
for folder in *library.all, "tenant":
    put_back(f"backup/{folder}", folder)
library.start(*library.all)
# The second use comes at twice the age of the first, or later.
time.sleep(max(3, first_use - began) if "twice" in sys.argv else 3)
if "signed" in sys.argv:
    must(until(lambda: tenant("turn-keys")))
print("declare-loss:", must(until(lambda: tenant("declare-loss"))))
must(until(lambda: run("recover-register", "librarian")))
library.wait(*library.all)
library.writer.on("another").store("offer.txt", "They will offer half.")
must(library.admin("get", "offer.txt"))
print("her get:", ada("get", "offer.txt"), "\naccept-loss:", ada("accept-loss"))
got = until(lambda: library.admin("get", "offer.txt"), 15)
stored = library.writer.on("another").put("more.txt", "More.")
if got.code:
    print("recover-register:", run("recover-register", "librarian"), "\nget:", library.admin("get", "offer.txt"))
verdict(got.code == stored.code == 0, "others read and write", f"get [{got}], put [{stored}]")
