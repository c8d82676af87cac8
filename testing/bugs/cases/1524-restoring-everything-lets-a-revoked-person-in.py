"""Ada is revoked. Every node and the tenant's folder then go back to a backup from before that, and the tenant declares
the loss. With `control` one server has kept its folder, and the tenant does as its command then advises."""

import shutil

from harness.programs import must, run, tenant, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, put_back, verdict

library = Rehearsal(10)
ada = library.issue("ada")
library.put("ruling.txt", "Affirmed.")
restored = [*library.all[CONTROL:], "tenant"]
library.stop(*library.all)
for folder in restored:
    shutil.copytree(folder, f"backup/{folder}")
library.start(*library.all)
library.wait(*library.all)
must(tenant("revoke", "ada"))
library.stop(*library.all)
for folder in restored:
    put_back(f"backup/{folder}", folder)
library.start(*library.all)
library.wait(*library.all)
print(declared := tenant("declare-loss"))
if declared.code:
    shutil.copy("server-0/roster", "tenant/published/theirs")
    must(until(lambda: tenant("declare-loss")))
must(until(lambda: run("recover-register", "librarian")))
library.wait(*library.all)
must(until(lambda: library.admin("get", "ruling.txt")))
got = ada("get", "ruling.txt")
verdict(got.code == 6, "exit 6 for Ada", got)
