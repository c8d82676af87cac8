"""The whole library goes back to a backup, with the tenant's folder. The keys had been turned once since, and Ada's device
has them. The tenant declares the loss, and she accepts it. She must list and read what is written afterwards.
With `signed` the restored folder first publishes another roster.
With `control` the keys are not turned between the backup and the loss."""

import shutil
import time

from harness.programs import must, run, tenant, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, put_back, sys, verdict

library = Rehearsal(10)
ada = library.issue("ada", "admin")
library.put("ruling.txt", "Affirmed.")
time.sleep(1)
library.stop(*library.all)
for folder in *library.all, "tenant":
    shutil.copytree(folder, f"backup/{folder}")
library.start(*library.all)
library.wait(*library.all)
for _ in range(0 if CONTROL else 2 if "signed" in sys.argv else 1):
    must(tenant("turn-keys"))
library.put("lost.txt", "Lost.")
must(ada("get", "lost.txt"))
library.stop(*library.all)
for folder in *library.all, "tenant":
    put_back(f"backup/{folder}", folder)
library.start(*library.all)
time.sleep(3)
if "signed" in sys.argv:
    must(until(lambda: tenant("turn-keys")))
print("declare-loss:", must(until(lambda: tenant("declare-loss"))))
must(until(lambda: run("recover-register", "librarian")))
library.wait(*library.all)
library.writer.on("another").store("offer.txt", "They will offer half.")
must(ada("accept-loss"))
listed, got = ada("ls"), ada("get", "offer.txt")
print("export:", ada("export", "all"))
must(tenant("turn-keys"))
print("after another turn:", ada("get", "offer.txt"), "; ls:", ada("ls"))
verdict("offer.txt" in listed.out and got.code == 0, "she lists and reads offer.txt", f"ls [{listed}], get [{got}]")
