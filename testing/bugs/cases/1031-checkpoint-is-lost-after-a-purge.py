"""A purge has removed all checkpoints but the newest, and then the files of that one are gone from every server. All
pieces are still there, so the documents should be served again. The control leaves one copy."""

import os

from harness.local import Apart
from harness.programs import until
from harness.scene import CONTROL, need, verdict, wait_for

library = Apart()
library.writer.store("ruling", "Affirmed.")
library.writer.store("filing", "Sealed.")
library.admin.must("purge", "filing")


def checkpoints():
    return {name.split("-")[1] for node in library.servers for name in library.files(node, "checkpoint-")}


need(wait_for(lambda: len(checkpoints()) == 1, 90), "an earlier checkpoint outlasted the purge")
library.stop(*library.nodes)
for node in library.servers[CONTROL:]:
    for name in library.files(node, "checkpoint-"):
        os.remove(f"{library.data(node)}/{name}")
library.start(*library.nodes)
got = until(lambda: library.reader("get", "ruling"), 60)
verdict(got.out == "Affirmed.", "reads work again within 60 s", got)
