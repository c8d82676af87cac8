"""A document is purged, and a redacted copy is put under its name, as docs/undoing.md says. A later export is brought back with
`put --details` after that copy was deleted. control: the first document is deleted, and not purged."""

from harness.local import Up
from harness.scene import CONTROL, verdict

library = Up()
library.writer.store("a.txt", "Affirmed.")
library.writer.store("order.txt", "The child's name.")
library.writer.must("rm", "order.txt") if CONTROL else library.admin.must("purge", "order.txt")
library.writer.store("order.txt", "Redacted.")
library.admin.must("export", "backup")
library.writer.must("rm", "order.txt")
done = library.writer("put", "--details", "backup/index.jsonl", "backup/documents")
verdict(done.code or library.get("order.txt"), "all of the backup, or a failure", done)
