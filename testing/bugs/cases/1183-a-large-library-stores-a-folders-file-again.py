"""One device puts the same folder, with a PDF of 5 MB, three times into a large library. control: the library is small."""

from harness.documents import pdf, typed
from harness.local import Up
from harness.scene import CONTROL, verdict, write

library = Up(*[] if CONTROL else ["--large-from", 0])
write("scans/record.pdf", pdf([typed("The record.", ballast=5_000_000)]))
write("scans/note.txt", "A note.")
for _ in range(3):
    library.writer.must("put", "scans")
log = library.admin.must("log").out
verdict("replace" not in log, "unchanged files add nothing to the log or the versions", log)
