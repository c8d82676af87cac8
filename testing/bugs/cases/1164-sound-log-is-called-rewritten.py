"""Somebody leaves and is revoked, a clerk replaces a document, and later the librarian is down. The admin, who has
not used the library since the revocation, runs `log` and `export`. Both exit with 5: "the log has been rewritten".
Nobody has lied. The device only lacks a key. control: nobody is revoked."""

from harness.programs import must, run
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict

library = Rehearsal(40)
must(run("tenant", "issue", "ada", "-o", "ada.toml"))
library.put("ruling", "as first filed")
must(library.admin("log"))
if not CONTROL:
    must(run("tenant", "revoke", "ada"))
library.put("ruling", "as corrected")
library.kill("librarian")

log, export = library.admin("log"), library.admin("export", "backup")
print("export:", export)
verdict(
    log.code in (0, 4, 6) and export.code in (0, 4, 6),
    "the log, or a refusal that names the missing keys",
    f"export exits with {export.code}; log gives [exit {log.code}: {log.err}]",
)
