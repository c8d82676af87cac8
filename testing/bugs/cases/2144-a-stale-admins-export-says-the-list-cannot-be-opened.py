"""docs/collections.md: while no librarian runs, "what a device cannot open is reported as not authorised". An admin whose keys are from
before a collection exports. She is told to try again, that she is no member, and that "the list of names cannot be opened", which
docs/known-issues.md takes for a thief's work. control: only the keys have turned, which is reported rightly."""

from harness.programs import must, tenant
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict

library = Rehearsal(10)
library.put("ruling.txt", "Dismissed.")
library.admin.must("export", "first")
if CONTROL:
    must(tenant("turn-keys"))
else:
    must(tenant("collection", "create", "Family"))
    must(tenant("collection", "add", "Family", "clerk", "--write"))
library.put("advice.txt", "Settle.", *(["--everybody"] if CONTROL else ["--collection", "Family"]))
library.stop("librarian")
done = library.admin("export", "second")
verdict(done.code == 6 and "keys have changed" in done.err, "exit code 6, and that her keys are out of date", done)
