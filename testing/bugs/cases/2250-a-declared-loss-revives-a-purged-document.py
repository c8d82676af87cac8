"""Documents are purged, with exit code 0. The servers then go back to backups from before that, and the tenant follows
docs/disasters.md. They must stay out of reach: one that the backups have, one that came after them, and one that a clerk's folder
brings back before the admin has heard of the loss. No folder may bring them back under other names either. A redacted copy that was
stored since must not be erased unasked, and the admin must be told. control: the backups are from after the purges."""

import time

from harness.programs import must, tenant, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict, write

SEALED = {name: f"The child of {name} lives at the refuge." for name in ("old", "new", "synced", "redacted")}
REDACTED = "The child lives at [...]."
library = Rehearsal(10)
library.put("old", SEALED["old"])
library.put("redacted", SEALED["redacted"])


def purge():
    library.put("new", SEALED["new"])
    library.put("synced", SEALED["synced"])
    for name in SEALED:
        must(until(lambda name=name: library.admin("purge", name), 120))


if CONTROL:
    purge()
library.go_back(10, lambda: library.put("note.txt", "Lost.") if CONTROL else purge())
time.sleep(3)
must(until(lambda: tenant("declare-loss")))
must(until(lambda: library.do("recover-register", "librarian")))
library.wait(*library.all)
must(library.writer("accept-loss"))
write("drive/synced", SEALED["synced"])
must(library.writer("sync", "drive"))
library.put("redacted", REDACTED)
accepted = library.admin("accept-loss")

for name in ("old", "new", "synced"):
    write(f"renamed/{name}", SEALED[name])
must(library.writer("sync", "renamed", "--prefix", "renamed"))
ada = library.issue("ada")
listed, redacted = must(ada("ls")).out.split(), ada("get", "redacted").out
is_told = accepted.code == 0 if CONTROL else accepted.code == 4 and "redacted, which is NOT repeated" in accepted.err
verdict(
    (listed, redacted, is_told) == (["redacted"], REDACTED, True),
    "only the redacted copy, and a word about it",
    f"{listed} and {redacted!r}, after {accepted}",
)
