"""As bug 1450, in a library that has declared a loss once before the backup. Both changes of root key then skip the same
versions. With `control` there was no earlier loss."""

import shutil

from harness.programs import must, run, tenant, until
from harness.rehearsal import RECOVERY, Rehearsal
from harness.scene import CONTROL, put_back, verdict

LOST = [("replace-root", *RECOVERY)]
library = Rehearsal(10)
if not CONTROL:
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
got = until(lambda: library.admin("get", "offer.txt"), 15)
stored = library.writer.on("another").put("more.txt", "More.")
if got.code:
    print("recover-register:", run("recover-register", "librarian"), "\nget:", library.admin("get", "offer.txt"))
verdict(got.code == stored.code == 0, "others read and write", f"get [{got}], put [{stored}]")
