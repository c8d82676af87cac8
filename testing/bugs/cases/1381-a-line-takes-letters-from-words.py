"""A red stamp's frame or a grey diagonal line, 3 or 4 points wide, crosses a word of a PDF. The word loses a letter
and is not found, and nothing says so. The control draws no lines."""

from harness.clients import names, search
from harness.documents import pdf, typed
from harness.local import PILOT, Up
from harness.scene import CONTROL, verdict

LINES = {"stamp.pdf": b"1 0 0 RG 3 w 160 470 120 60 re S", "diagonal.pdf": b"0.8 G 4 w 50 380 m 400 730 l S"}
WORDS = "landlord Millford withheld all little deposits"

library = Up(*PILOT)
above, picture = typed(*["This other matter was heard before the court and was decided on the papers."] * 4)
for name, line in LINES.items():
    page = above + b" BT /F 12 Tf 70.67 500 Td (The %s) Tj ET " % WORDS.encode() + (b"" if CONTROL else line)
    library.writer.store(name, pdf([(page, picture)]))
library.admin.must("index")
found = {word: names(search(library.reader, "--text", word)) for word in [*WORDS.split(), "is:scan"]}
missed = [(name, word) for name in LINES for word in WORDS.split() if name not in found[word] + found["is:scan"]]
verdict(not missed, "each word found, or its file listed by is:scan", f"neither for {missed}" if missed else "that")
