"""One server is down during the migration. The library runs, takes a write, and the tenant deletes `shards`, as step
6 of docs/migrating.md says. The late operator's `migrate node` then demands that folder, though it would not read
it. With `unwritten` the library has taken no write. control: the tenant keeps `shards`."""

import shutil
import sys

from harness.earlier import Earlier
from harness.programs import holder, must, run
from harness.scene import CONTROL, verdict

library = Earlier()
must(
    run(
        "migrate",
        "library",
        *(node + "/data" for node in library.servers[1:]),
        "--register",
        "librarian/data/register",
        "-o",
        "moved",
    )
)
for node in library.all[1:]:
    must(run("migrate", "node", node, "moved/tenant"))
library.start(*library.all[1:])
library.wait(*library.all[1:])
must(run("profile", "update", "clerk.toml", "moved/tenant/roster"))
if "unwritten" not in sys.argv:
    holder("clerk").store("note", "A note.")
if not CONTROL:
    shutil.rmtree("moved/tenant/shards")

switched = run("migrate", "node", "server-0", "moved/tenant")
if switched.code == 0:
    library.start("server-0")
    switched = run("node", "wait", "server-0", "--for", "60s")
verdict(switched.code == 0, "the late server switches, and copies its shard from the others", switched)
