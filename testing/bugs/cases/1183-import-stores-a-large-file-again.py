"""A folder with a file of 5 MiB and a table with as long a text are imported again, from two devices. Nothing may be written
until a byte or a title changes. The control's have 1 MiB."""

import os

from harness.local import Up
from harness.scene import CONTROL, verdict, write

library, text = Up(), os.urandom((1 if CONTROL else 5) << 19).hex()


def entries_after(device, end, title):
    write("in/exhibit", text + end)
    write("table.csv", f"name,title,text\nrecord,{title},{text}{end}\n")
    for source in "in", "table.csv":
        library.writer.on(device).must("import", source)
    return len(library.admin.must("log", "--json").out.splitlines())


runs = [("a", "x", "Ash"), ("a", "x", "Ash"), ("b", "x", "Ash"), ("b", "x", "Elm"), ("b", "y", "Elm")]
counts = [entries_after(*run) for run in runs]
written = [count - counts[0] for count in counts]
verdict(written == [0, 0, 0, 1, 3], "a write for each change, and no other", written)
