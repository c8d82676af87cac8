"""A long PDF is stored with its text. In the page a clerk adds the PDF again, with a saved copy of that text, and is told that both
are already there. Then the PDF is purged, and its text must go with it. control: she adds only the PDF."""

import json

from harness.browser import in_page
from harness.documents import long_pdf
from harness.local import Up
from harness.scene import CONTROL, WORK, need, text_of, verdict, write

library = Up()
library.writer.must("put", write("order.pdf", long_pdf()))
write("order.pdf.txt", library.get("order.pdf.txt"))
files = [f"{WORK}/order.pdf", *[f"{WORK}/order.pdf.txt"] * (not CONTROL)]
said = in_page(
    text_of("library/writer-page.url"),
    f'await click(page, "Add or delete"); await add({json.dumps(files)}); console.log(JSON.stringify(await outcomes({len(files)})));',
)
need(all("Already there" in row for row in said), said)
purged = library.admin.must("purge", "order.pdf")
verdict((text := library.get("order.pdf.txt")) is None, "the text is gone", f"{text}, after {purged}")
