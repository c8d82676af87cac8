"""A reader is issued an admin's grant for the same key. Before she accepts it, the keys turn and she reads
something. With all nodes up, her device then goes on with the reader's keys: it is in no collection, and calls the
log rewritten. With `control` she accepts the grant before that read."""

from harness.programs import do, holder, must, tenant, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict

HOUSING = ("--collection", "Housing")
library = Rehearsal()
must(tenant("collection", "create", "Housing"))
must(tenant("collection", "add", "Housing", "clerk", "--write"))
must(library.writer.put("advice.txt", "Settle.", *HOUSING))
must(library.writer.put("ruling.txt", "Affirmed.", "--everybody"))
key = do("profile", "new", "ada.toml").out.strip()
must(tenant("issue", "ada", "--key", key, "-o", "reader.grant"))
do("profile", "accept", "ada.toml", "reader.grant")

must(tenant("issue", "ada", "--key", key, "--role", "admin", "-o", "admin.grant"))
must(tenant("turn-keys"))  # as the guide advises for every evening
if not CONTROL:
    must(holder("ada")("get", "ruling.txt"))
do("profile", "accept", "ada.toml", "admin.grant")

read = until(lambda: holder("ada")("get", "advice.txt", *HOUSING), 10)
log, export = holder("ada")("log"), holder("ada")("export", "exported")
print("log:", log)
print("export:", export)
print("log on a new device:", holder("ada").on("new")("log").code)
verdict(
    not any(ran.code for ran in (read, log, export)),
    "an admin to read every collection and the log",
    f"log {log.code}, export {export.code}, get {read}",
)
