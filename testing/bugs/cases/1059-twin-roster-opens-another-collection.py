"""As twin-roster-undoes-a-revocation.py, but each copy of the tenant's folder makes a collection. Both get one
number, so the documents of Privileged become those of Newsletter, and a member of Newsletter reads them. The laptop
has an unpublished draft, so its roster gets the version of the other copy's second. With `control`, its command
begins only after those two."""

import shutil
import signal

from harness.programs import must, tenant
from harness.rehearsal import Rehearsal, begin_and_fall_asleep
from harness.scene import CONTROL, text_of, verdict

library = Rehearsal()
intern = library.issue("intern")
shutil.copytree("tenant", "laptop")  # `tenant` now plays the restored backup


def laptop(*words):
    return tenant(*words, folder="laptop")


must(laptop("allow-long-documents"))
must(laptop("sign"))
library.send(signal.SIGSTOP, "server-39")
CREATE = "collection", "create", "Newsletter"
asleep = None if CONTROL else begin_and_fall_asleep("laptop", *CREATE)
must(tenant("collection", "create", "Privileged"))
must(tenant("collection", "add", "Privileged", "clerk", "--write"))
library.put("advice.txt", "Settle for no less than the deposit.", "--collection", "Privileged")
if asleep:
    asleep.send_signal(signal.SIGCONT)
print("the laptop's command:", (asleep.wait(), text_of("laptop.log")) if asleep else laptop(*CREATE))
library.send(signal.SIGCONT, "server-39")
shutil.copy("server-0/roster", "laptop/published/from-a-node")
print("given the node's roster, create:", laptop(*CREATE).code)
print("add:", laptop("collection", "add", "Newsletter", "intern"))
own = library.writer("get", "advice.txt", "--collection", "Privileged")
got = intern("get", "advice.txt", "--collection", "Newsletter")
verdict(
    got.code and not own.code,
    "Privileged keeps its document, and Newsletter has none",
    f"{own}, and for the intern {got}",
)
