"""A long document is replaced by a short one, and 17 servers go back to copies from before that. The long version is
still on all 40 disks. `give-up` calls the name `older`, and the log calls that version restorable. After `--yes`,
`restore` finds nothing, and the servers erase the pieces. control: the first version is short too."""

import os
import time

from harness.programs import must, until
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, verdict

library = Rehearsal(40, settings=LONG_DOCUMENTS)
first = os.urandom(200_000 if CONTROL else 600_000)
library.put("scan", first)
library.go_back(17, lambda: library.put("scan", "a short replacement"))

promised = library.fates()["scan"]
large = {name for name in os.listdir("server-39/data") if os.path.getsize(f"server-39/data/{name}") > 100_000}
print("give-up --yes:", must(until(lambda: library.admin("give-up", "--yes"))))
library.wait(*library.all)
print("log:", must(library.admin("log", "scan")).out)
restored, got = library.admin("restore", "scan"), library.admin("get", "--long", "scan")
is_back = got.code == 0 and got.data == first
deadline = time.time() + 75
while not is_back and large & set(os.listdir("server-39/data")) and time.time() < deadline:
    time.sleep(1)
left = "are still there" if large <= set(os.listdir("server-39/data")) else "have been erased"
verdict(
    is_back,
    "`restore` brings back the version that all 40 disks held",
    f"give-up said `{promised}`; restore gave [{restored}]" + ("" if is_back else f"; its pieces {left}"),
)
