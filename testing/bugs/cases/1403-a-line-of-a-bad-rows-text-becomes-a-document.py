"""A row such as `Exhibit 2,566 U.S. 2,"…"` has a stray quote, and a later line of its text has `$1,000,000`. That line must not
be stored as a document. control: the names have no space."""

from harness.local import PILOT, Up
from harness.scene import CONTROL, verdict, write

texts = ["Affirmed.", '"He said "no" and\nthe tenant paid $1,000,000 to the bank\nand left."', "Vacated."]
rows = (f"Exhibit{'-' if CONTROL else ' '}{at},566 U.S. {at},{text}\n" for at, text in enumerate(texts, 1))
library = Up(*PILOT)
done = library.writer("import", write("table.csv", "name,citation,text\n" + "".join(rows)))
invented = [name for name in library.names() if not name.startswith("Exhibit")]
verdict(not invented, "no document that the table lacks", f"{invented}; {done}")
