"""A document is purged, with exit code 0. The servers then go back to backups from before that, and the tenant follows
docs/disasters.md. The document must stay out of reach, or a command must say that purges have to be repeated.
control: the backups are from after the purge."""

import time

from harness.programs import must, tenant, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict

library = Rehearsal(10)
library.put("sealed.txt", "The child lives at the refuge.")


def purge():
    must(until(lambda: library.admin("purge", "sealed.txt"), 120))


if CONTROL:
    purge()
library.go_back(10, lambda: library.put("note.txt", "Lost.") if CONTROL else purge())
time.sleep(3)
steps = [must(until(lambda: tenant("declare-loss"))), must(until(lambda: library.do("recover-register", "librarian")))]
library.wait(*library.all)
steps.append(library.admin("accept-loss"))
got = library.issue("ada")("get", "sealed.txt")
is_warned = any("purg" in step.out + step.err for step in steps)
verdict(got.code == 3 or is_warned, "exit 3, or a word about purges", f"{got}, after {steps}")
