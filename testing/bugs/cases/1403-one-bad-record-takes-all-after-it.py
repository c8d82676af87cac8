"""The third of 100 records is bad. They are an array as Python's `json.dump` writes one, and that record has a `NaN`. With `csv`
they are rows such as `Exhibit 7,566 U.S. 7,Affirmed.`, and it has a stray quote. control: the array is indented, or the names
have no space."""

import json

from harness.local import PILOT, Up
from harness.scene import CONTROL, sys, verdict, write

if "csv" in sys.argv:
    texts = ['"Affirmed" in part.' if at == 2 else "Affirmed." for at in range(100)]
    rows = (f"Exhibit{'-' if CONTROL else ' '}{at},566 U.S. {at + 1},{text}\n" for at, text in enumerate(texts))
    table = "name,citation,text\n" + "".join(rows)
else:
    records = [
        {"name": f"r{at}", "text": "Affirmed.", "docket": float("nan") if at == 2 else "24-1"} for at in range(100)
    ]
    table = json.dumps(records, indent=1 if CONTROL else None)
library = Up(*PILOT)
done = library.writer("import", write("records", table))
names = library.names()
verdict(len(names) >= 99, "the 99 sound records", f"{len(names)}; {done}")
