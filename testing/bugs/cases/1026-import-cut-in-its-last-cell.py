"""A CSV file was cut within its last, unquoted cell, and so lacks the line break that all its other rows have. The
import should refuse that row, or at least warn of it. The control's file is whole."""

from harness.local import PILOT, Up
from harness.scene import CONTROL, verdict, write

library, whole = Up(*PILOT), "The motion is granted only as to costs and is otherwise denied."
rows = f"id,text\nfirst,The appeal is dismissed.\nlast,{whole}\n"
done, got = library.writer("import", write("rows.csv", rows if CONTROL else rows[:-43])), library.get("last")
verdict(
    got == whole.encode() or done.code or "last" in done.err,
    "the whole text, a refusal or a warning",
    f"{got}, after {done}",
)
