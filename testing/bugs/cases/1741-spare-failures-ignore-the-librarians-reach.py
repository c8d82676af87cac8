"""docs/upgrading.md: operators need not take turns "as long as each first sees in `doctor` that the library can take 2 or more
further failures". The librarian's site cannot reach 6 servers (a firewall), which all others reach. `status` and `doctor` allow
6 more failures, and say that nothing is wrong. One operator restarts, and all writes are refused. control: no firewall."""

import subprocess

from harness.programs import run, spawn
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, NEW, PORT, verdict, wait_for

library = Rehearsal(40)
library.put("ruling", "Judgment for the tenant.")
# The librarian runs as another user, with all its rights, so that a rule of routing can tell its calls from the others'.
library.stop("librarian")
caps = "+dac_override,+chown,+fowner"
as_another = ["setpriv", "--reuid", 4242, "--inh-caps", caps, "--ambient-caps", caps]
library.running["librarian"] = spawn([*as_another, NEW, "serve", "librarian"], "librarian.log")
library.wait("librarian")
if not CONTROL:
    rules = f"""ip rule add pref 100 lookup local; ip rule del pref 0
    ip rule add pref 50 uidrange 4242-4242 ipproto tcp dport {PORT}-{PORT + 5} blackhole"""
    subprocess.run(["sh", "-ec", rules], check=True)
library.put("second", "Writes go on.")
asks = (lambda: library.writer("status"), lambda: run("doctor", "server-20"))


def are_right() -> bool:
    due = "can take 6 more" if CONTROL else "It cannot take another server failure"
    return all(due in ask().out for ask in asks)


verdict(
    wait_for(are_right, 90, 1), "both allow only the failures that writes can take", [ask().out[-300:] for ask in asks]
)
