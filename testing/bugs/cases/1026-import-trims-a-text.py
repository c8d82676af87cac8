"""A CSV as Python's own module writes it has texts that begin or end with spaces or tabs. docs/importing.md: the
text "is stored as it is". With `control` every cell is quoted."""

import csv

from harness.local import PILOT, Up
from harness.scene import CONTROL, need, verdict

TEXTS = {"order": "        IT IS SO ORDERED.", "columns": "\t\t1200\t3450\t", "blank": "Signed:          "}


library = Up(*PILOT)
with open("texts.csv", "w", newline="") as file:
    csv.writer(file, quoting=csv.QUOTE_ALL if CONTROL else csv.QUOTE_MINIMAL).writerows(
        [("name", "text"), *TEXTS.items()]
    )
code, _, error = library.writer("import", "texts.csv")
print(f"exit {code}: {error}")
need(code in (0, 2), "the import failed")


def right(text):
    return [text.encode()] + [None] * (code == 2)


wrong = {name: held for name, text in TEXTS.items() if (held := library.get(name)) not in right(text)}
verdict(not wrong, str(TEXTS), f"exit {code} and {wrong or 'the same'}")
