"""A sound CSV, written by Python's `csv`, has a row in which two of the words for a name and a text stand between separators.
By default they are the values `file` and `text` of two other columns, beside the name `Court`. With `prose` or `markdown`
they are within the row's quoted text. control: other words."""

import csv

from harness.local import PILOT, Up
from harness.scene import CONTROL, sys, verdict

word = "colour" if CONTROL else "name"
rows = [["name", "text"], *([f"r{number}", f"Ruling {number}."] for number in range(100))]
if "prose" in sys.argv:
    rows[100][1] = f"The form needs, in order: date; {word}; content; signature."
elif "markdown" in sys.argv:
    rows[2][1] = f"| {word} | content |\n| --- | --- |\n| Exhibit A | The lease |\n"
else:
    rows = [[name, "file", "text", text] for name, text in rows]
    rows[0][1:3], rows[2][0] = ["type", "format"], "Lease" if CONTROL else "Court"
with open("table.csv", "w", newline="") as file:
    csv.writer(file).writerows(rows)
library = Up(*PILOT)
done = library.writer("import", "table.csv")
names = library.names()
verdict(len(names) == 100, "100 documents", f"{len(names)}; exit {done.code}: {done.err[-200:]}")
