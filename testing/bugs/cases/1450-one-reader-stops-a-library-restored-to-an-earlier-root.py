"""As bug 1322, but what was published since the backup is a routine `replace-root`, as to change the passphrase. Its versions
are a million ahead, and `declare-loss` skips 10,000. The tenant then repeats what was lost, and Ada runs `get`. Everybody
else must go on. With `control` the keys are only turned, before the loss and after it. With `herself` Ada must read too.
With `again` a loss was declared once before the backup, so both changes of root key skip the same versions."""

import shutil
import sys

from harness.programs import must, run, tenant, until
from harness.rehearsal import RECOVERY, Rehearsal
from harness.scene import CONTROL, put_back, verdict

LOST = [("turn-keys",)] * 2 if CONTROL else [("replace-root", *RECOVERY)]
library = Rehearsal(10)
if "again" in sys.argv:
    library.lose(lambda: library.put("first.txt", "Lost long ago."))
    library.admin = library.admin.on("after-the-first-loss")
ada = library.issue("ada", "writer")
library.put("ruling.txt", "Affirmed.")
library.stop(*library.all)
for folder in *library.all, "tenant":
    shutil.copytree(folder, f"backup/{folder}")
library.start(*library.all)
library.wait(*library.all)
for words in LOST:
    must(tenant(*words))
for draft in range(5):
    library.put("lost.txt", f"Draft {draft}.")
must(ada("get", "lost.txt"))
library.stop(*library.all)
for folder in *library.all, "tenant":
    put_back(f"backup/{folder}", folder)
library.start(*library.all)
library.wait(*library.all)
print("declare-loss:", must(until(lambda: tenant("declare-loss"))))
must(until(lambda: run("recover-register", "librarian")))
library.wait(*library.all)
for words in LOST:
    must(tenant(*words))
library.writer.on("another").store("offer.txt", "They will offer half.")
must(library.admin("get", "offer.txt"))
print("her get:", ada("get", "offer.txt"), "\naccept-loss:", ada("accept-loss"))
reader = ada if "herself" in sys.argv else library.admin
got = until(lambda: reader("get", "offer.txt"), 15)
stored = library.writer.on("another").put("more.txt", "More.")
if got.code:
    print("recover-register:", run("recover-register", "librarian"), "\nget:", library.admin("get", "offer.txt"))
verdict(got.code == stored.code == 0, "others read and write", f"get [{got}], put [{stored}]")
