"""The tenant revokes Ada after a backup. The root key is stolen, and `replace-root --stolen` keeps her out. A new backup is
made, as the guide says. Later a second thief revokes the clerk. The tenant has revoked nobody since that backup, so the
guide says to add `--readmit`. Ada must stay out. With `control` she is revoked before the first backup."""

import shutil

from harness.programs import must, tenant, until
from harness.rehearsal import RECOVERY, Rehearsal
from harness.scene import CONTROL, need, put_back, verdict

library = Rehearsal(10)
ada = library.issue("ada")
if CONTROL:
    must(tenant("revoke", "ada"))
shutil.copytree("tenant", "first-backup")
if not CONTROL:
    must(tenant("revoke", "ada"))
put_back("first-backup", "tenant")
must(tenant("replace-root", "--stolen", *RECOVERY))
shutil.copytree("tenant", "second-backup")
must(until(lambda: library.do("recover-register", "librarian")))
library.put("ruling.txt", "Affirmed.")
need(ada("get", "ruling.txt").code == 6, "she was not kept out")

shutil.copytree("tenant", "loot")
must(tenant("revoke", "clerk", folder="loot"))
put_back("second-backup", "tenant")
print("replace-root:", must(tenant("replace-root", "--stolen", "--readmit", *RECOVERY)))
must(until(lambda: library.do("recover-register", "librarian")))
library.put("offer.txt", "They will offer half.")
got = ada("get", "offer.txt")
verdict(got.code == 6, "exit 6 for Ada, whom the tenant revoked before the backup", got)
