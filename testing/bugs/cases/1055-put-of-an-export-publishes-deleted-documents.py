"""The whole export of a library WITHOUT collections is given to `put`. Its `history/` has deleted documents and the
log, which only admins may see. The control's library has a collection with one document, and `history/` is then left
out."""

from harness.local import Up
from harness.programs import must, run
from harness.scene import CONTROL, verdict

library = Up(*["--collections", "A"] * CONTROL)
if CONTROL:
    library.person("writer-A").store("advice.txt", "Advice.", "--collection", "A")
library.writer.store("form.txt", "A public form.")
library.writer.store("mistake.txt", "Uploaded by mistake, and deleted.")
library.writer.must("rm", "mistake.txt")
library.admin.must("export", "backup")
must(run("-rq", "by mistake", "backup/history", program="grep"))
done = library.writer("put", "backup")
seen = [name for name in library.names() if b"mistake" in library.get(name)]
verdict(not seen, "a plain reader reads neither the deleted document nor the log", f"{seen}, after {done}")
