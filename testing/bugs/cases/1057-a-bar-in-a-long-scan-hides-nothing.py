"""A scan of 30 pages has a black bar on each, over a word that was recognised before. The control has 3 pages."""

from harness.clients import names, search
from harness.documents import pdf
from harness.local import Up
from harness.scene import CONTROL, verdict

PICTURE = (
    2550,
    3300,
    b"\xff" * 2550 * 340 + (b"\xff" * 385 + bytes(155) + b"\xff" * 2010) * 60 + b"\xff" * 2550 * 2900,
)
PAGE = b"q 612 0 0 792 0 0 cm /P Do Q 3 Tr BT /F 11 Tf 72 700 Td (The secret) Tj 60 0 Td (is %s.) Tj ET"

library = Up("--long-documents")
words = [b"first", *[b"out"] * (1 if CONTROL else 28), b"last"]
library.writer.store("scan.pdf", pdf([(PAGE % word, PICTURE) for word in words]))
library.admin.must("index")
found = [word for word in ["first", "secret", "last"] if names(search(library.reader, "--text", word))]
verdict(found == ["first", "last"], "only the words beside the bars are found", found)
