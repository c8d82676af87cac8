"""All servers are replaced after the tenant's backup. The old ones run again from copies of their folders, and relay
and librarian are off while `replace-root --stolen` runs from that backup. It goes ahead without `--abandon-writes`,
and later uploads are gone. In the control the relay and the librarian stay up."""

import shutil
import time

from harness.programs import Person, tenant, until
from harness.rehearsal import RECOVERY, Rehearsal
from harness.scene import CONTROL, put_back, verdict

library = Rehearsal(10)
library.put("brief.txt", "first")
shutil.copytree("tenant", "backup")
library.stop(*library.all)
for node in library.servers:
    shutil.copytree(node, node + ".copy")
library.start(*library.all)
library.wait(*library.all)
new = library.replace_all()
library.stop(*library.servers)
library.put("brief.txt", "second")

for node in library.servers:
    put_back(node + ".copy", node)
if not CONTROL:
    library.stop("relay", "librarian")
library.start(*library.servers)
time.sleep(3)
put_back("backup", "tenant")
print("replace-root:", replaced := tenant("replace-root", "--stolen", *RECOVERY))
if not CONTROL:
    library.start("relay", "librarian")
if replaced.code == 0:
    time.sleep(3)
    print("publish:", tenant("publish"))
    print("recover-register:", recovered := until(lambda: library.do("recover-register", "librarian"), 5))
    if "declare-loss" in recovered.err:
        print("declare-loss, as it advises:", tenant("declare-loss"))
        print("recover-register:", until(lambda: library.do("recover-register", "librarian"), 10))
got = until(lambda: Person("registrar.toml", "another-device")("get", "brief.txt"), 30)
is_right = got.out == "second" or replaced.code != 0 and got.code != 0
verdict(
    is_right, "replace-root to refuse, or the acknowledged `second`", f"replace-root exit {replaced.code}; get {got}"
)
