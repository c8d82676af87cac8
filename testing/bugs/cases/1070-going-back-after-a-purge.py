"""A library is founded from an export, and upgraded. One operator also keeps a copy of its own. A purge must name that
copy and leave it whole, and clear `shards` and `data.before`. Every server then goes back in turn, and the other
documents must be there. control: the copies are deleted first."""

import glob
import os
import shutil

from harness.local import Up
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict, write

documents = {f"ruling-{number}": os.urandom(250_000) for number in range(12)}
for name, document in {**documents, "sealed": b"The child's name."}.items():
    write(f"drive/{name}", document)
first = Up()
first.writer.must("put", "drive")
first.admin.must("export", "backup")
first.close()
library = Rehearsal(10, begin=False)
library.begin("--from", "backup")
for node in library.servers:
    shutil.copytree(
        f"{node}/data", f"{node}/data.before", copy_function=os.link, ignore=shutil.ignore_patterns("head-*", ".*")
    )


def files(pattern):
    kinds = ("piece", "volume", "manifest", "checkpoint")
    return {os.path.basename(path) for kind in kinds for path in glob.glob(f"{pattern}/{kind}-*")}


def expect(holds, expected, got):
    holds or verdict(False, expected, got)


before = files("server-0/data.before")
if CONTROL:
    for path in glob.glob("server-*/data.before/[!l]*") + glob.glob("tenant/shards/*/*"):
        os.remove(path)
else:
    shutil.copytree("server-3/data.before", "server-3/data.old")
    purge = library.admin("purge", "sealed")
    expect(purge.code == 4 and "server-3/data.old" in purge.err, "a failure that names the operator's copy", purge)
    expect(files("server-3/data.old") == before, "that copy as it was", "less")
    shutil.rmtree("server-3/data.old")
library.admin.must("purge", "sealed")
live, left = files("server-*/data"), files("server-*/data.before") | files("tenant/shards/*")
expect(left <= live, "no file in a copy that the servers have erased", left - live)
expect(CONTROL or left and left == before & live, "every other file still in the copies", left)
for node in library.servers:
    library.stop(node)
    shutil.rmtree(f"{node}/data")
    os.rename(f"{node}/data.before", f"{node}/data")
    library.start(node)
    library.wait(node)
device = library.writer.on("new")
wrong = [name for name, document in documents.items() if device("get", name).data != document]
verdict(not wrong and device("get", "sealed").code == 3, "all other documents after going back", wrong or "those")
