"""An import has a bad row. Before it is mended and repeated, somebody replaces one of its documents with as many
other bytes. The repeat exits with 0, so the library should hold the file's text, or the command should name the
document. The control's replacement has another length, and the repeat then stores the file's text again."""

from harness.local import Up
from harness.scene import CONTROL, need, verdict, write

library, rows = Up(), '{"id": "ruling", "text": "Affirmed."}\n{"id": "other", "text": '
library.writer("import", write("rows.jsonl", rows + "\n"))
need(library.get("ruling") == b"Affirmed.", "the first import did not store the good row")
library.writer.on("other").store("ruling", "Reversed in part." if CONTROL else "Reversed.")
done, got = library.writer("import", write("rows.jsonl", rows + '"Dismissed."}\n')), library.get("ruling")
verdict(
    got == b"Affirmed." or done.code or "ruling" in done.err,
    "the file's text, or a word about it",
    f"{got}, after {done}",
)
