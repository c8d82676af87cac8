"""The keys turn, something is written, and the librarian goes down. An admin's `log` and `export` then exit with 5
and say that the log has been rewritten, though the device only lacks a key. With `control` the keys do not turn."""

from harness.programs import must, tenant
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict

library = Rehearsal()
must(library.writer.put("first.txt", "One."))
must(library.admin("log"))
if not CONTROL:
    must(tenant("turn-keys"))
must(library.writer.put("second.txt", "Two."))
library.stop("librarian")

must(library.admin("get", "second.txt"))
log, export = library.admin("log"), library.admin("export", "exported")
print("export:", export)
verdict(
    5 not in (log.code, export.code),
    "the log or a refusal, and no failed verification",
    f"export {export.code}, log {log}",
)
