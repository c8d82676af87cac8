"""Tesseract is installed while the indexer's service runs, and `index --rebuild` is run once, as
docs/file-formats.md says. The scan's words must stay searchable, and a later scan must be read too. With `control`,
the service is also restarted."""

import os
import shutil

from harness.clients import finds
from harness.documents import scan
from harness.local import Up
from harness.programs import end, must, spawn, until
from harness.scene import CONTROL, NEW, WORK, need, no_scene, text_of, verdict, wait_for, write

library, tesseract = Up(), shutil.which("tesseract") or no_scene("there is no tesseract")
write("scan.pdf", scan("The landlord changed the locks without notice."))
write("later.pdf", scan("The bailiff served the warrant in person."))
write("note.txt", "A memorandum about the hearing.")
os.mkdir("bin")
os.environ["PATH"] = WORK + "/bin"


def follow():
    return spawn([NEW, "--profile", "library/admin.toml", "--state", "service", "index", "--follow"], "indexer.log")


must(library.writer("put", "scan.pdf", write("ruling.txt", "The judgment is reversed.")))
follower = follow()
need(wait_for(lambda: finds(library.reader, "judgment", "ruling.txt"), 60, 1), "nothing was indexed")

os.symlink(tesseract, "bin/tesseract")
if CONTROL:
    end(follower)
    follow()
print(must(until(lambda: library.admin("index", "--rebuild"))))
need(wait_for(lambda: finds(library.reader, "landlord", "scan.pdf"), 5, 1), "the rebuild did not read the scan")

must(library.writer("put", "later.pdf"))
must(library.writer("put", "note.txt"))
need(wait_for(lambda: finds(library.reader, "memorandum", "note.txt"), 140, 1), "the follower did not go on")
first, later = (
    finds(library.reader, "landlord", "scan.pdf"),
    wait_for(lambda: finds(library.reader, "bailiff", "later.pdf"), 10, 1),
)
print(text_of("indexer.log"))
verdict(
    first and later,
    "both scans are found by their words after the next update",
    f"the rebuilt scan: {first}; the later scan: {later}",
)
