"""The files of the newest checkpoint are gone from every server. All pieces, the manifests and the checkpoint before
are still there, and the librarian runs, so the library can be served again, as it was at 4d0bcc67. The control
leaves one copy."""

import os

from harness.local import Apart
from harness.programs import until
from harness.scene import CONTROL, need, verdict, write

library = Apart()
library.writer.store("ruling", "Affirmed.")
for n in range(200):
    write(f"in/order-{n}", f"Order {n}.\n")
library.writer.must("put", "in")
for n in range(4):
    library.writer.store(f"later-{n}", "So that a manifest names the checkpoint.")
library.stop(*library.nodes)
number = max(int(name.split("-")[1]) for name in library.files("server-00", "checkpoint-"))
need(number > 0, "no checkpoint was made")
for node in library.servers[CONTROL:]:
    for name in library.files(node, f"checkpoint-{number}-"):
        os.remove(f"{library.data(node)}/{name}")
library.start(*library.nodes)
got = until(lambda: library.reader("get", "ruling"), 60)
verdict(got.out == "Affirmed.", "reads work again within 60 s", got)
