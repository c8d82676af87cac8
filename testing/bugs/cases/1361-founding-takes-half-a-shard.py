"""A library is founded from an export. The copying of `shards/` to the place that operators fetch it from was cut
short: the folders are there, and 7 of 10 lack their pieces. `node join` exits with 0, and no server becomes ready.
The copy is finished, and all stop and join again. That exits with 0 too, and copies nothing. A refusal of the first
`node join` is right. With `control` the copy is whole from the start."""

import os
import shutil

from harness.programs import must, run, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict

os.mkdir("first")
os.chdir("first")
first = Rehearsal(10)
first.put("ruling.txt", "Affirmed.")
must(first.admin("export", "../backup"))
first.stop(*first.all)
os.chdir("..")

library = Rehearsal(10, begin=False)
must(run("tenant", "sign", "--from", "backup"))
os.mkdir("sent")
shutil.copy("tenant/genesis", "sent")


def cut(folder, names):
    return [] if CONTROL or folder[-1] in "s012" else [name for name in names if name.startswith(("piece-", "volume-"))]


shutil.copytree("tenant/shards", "sent/shards", ignore=cut)


def join():
    return [run("node", "join", node, "tenant/roster", "--genesis", "sent/genesis").code for node in library.all]


print("the first joins:", codes := join())
if not any(codes):
    library.start(*library.all)
    print(run("node", "wait", "server-9", "--for", "10s"))
    library.stop(*library.all)
shutil.copytree("tenant/shards", "sent/shards", dirs_exist_ok=True)
print("the second joins:", codes := join())
library.start(*library.all)
library.issue_staff()
got = until(lambda: library.admin("get", "ruling.txt"), 30)
verdict(got.out == "Affirmed.", "the ruling", f"joins that exit with {set(codes)}, and then {got}")
