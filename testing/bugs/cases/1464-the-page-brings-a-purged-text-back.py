"""The text of a long PDF is purged. A clerk then adds the same two files again in the page, as after a broken connection.
The text must stay gone. control: `put` sends them."""

import json

from harness.browser import in_page
from harness.documents import long_pdf
from harness.local import Up
from harness.scene import CONTROL, WORK, text_of, verdict, write

library = Up()
paths = [write(f"{WORK}/drive/order.pdf", long_pdf()), write(f"{WORK}/drive/brief.txt", "Filed.")]
library.writer.must("put", *paths)
library.admin.must("purge", "order.pdf.txt")
source = f"await add({json.dumps(paths)}); console.log(JSON.stringify(await outcomes(2)));"
said = library.writer("put", *paths) if CONTROL else in_page(text_of("library/writer-page.url"), source)
got = library.get("order.pdf.txt")
verdict(got is None, "the purged text stays gone", f"{got}; {said}")
