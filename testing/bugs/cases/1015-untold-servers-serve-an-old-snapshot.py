"""`replace-root --stolen --abandon-writes` goes back to the earlier servers while the later ones are paused. Those
resume, and never hear that they are out, though every node runs and can be reached. A device that reads from them
gets a replaced version with exit code 0. In the control the tenant publishes once more after they have resumed.
With `unreached` the earlier servers are down by then."""

import shutil
import signal
import sys
import time

from harness.programs import must, tenant, until
from harness.rehearsal import RECOVERY, Rehearsal
from harness.scene import CONTROL, put_back, verdict

library = Rehearsal(10)
library.put("brief.txt", "first")
ada = library.issue("ada")
shutil.copytree("tenant", "backup")
later = library.replace_all()
must(library.do("profile", "update", "ada.toml", "tenant/roster"))
library.put("brief.txt", "second")
must(until(lambda: ada("get", "--direct", "brief.txt")))

for node in later:
    library.running[node].send_signal(signal.SIGSTOP)
put_back("backup", "tenant")
print("replace-root:", must(tenant("replace-root", "--stolen", "--abandon-writes", *RECOVERY)).err)
must(until(lambda: library.do("recover-register", "librarian")))
library.put("brief.txt", "third")
if "unreached" in sys.argv:
    library.stop(*library.all)
for node in later:
    library.running[node].send_signal(signal.SIGCONT)
if CONTROL:
    must(tenant("publish"))
wait = 30
time.sleep(wait)
got = ada("get", "--direct", "brief.txt")
verdict(
    got.code != 0 or got.out == "third",
    f"the acknowledged `third` or an error, {wait} s after the servers resumed",
    got,
)
