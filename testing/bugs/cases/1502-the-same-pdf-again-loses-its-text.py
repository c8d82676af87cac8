"""`put` stores a long PDF with its text. Somebody then only learns that the same file is there already: a Node job with
`onlyIfSame`, or with `page` a clerk who adds the file again. With `plain` the job stores it again, and gives no text.
NAME.txt must stay. With `control`, nobody asks."""

import base64
import os
import sys

from harness.browser import in_page
from harness.clients import in_node
from harness.documents import pdf, typed
from harness.local import Up
from harness.scene import CONTROL, REPO, WORK, need, read, text_of, verdict, write

IN_PAGE = "page" in sys.argv
if IN_PAGE:  # Over 2,000 pages, made long by a comment.
    file = read(f"{REPO}/testing/bugs/files/part-dropped-09.pdf")
    at = file.rfind(b"startxref")
    file = file[:at] + b"%" + base64.b64encode(os.urandom(300_000)) + b"\n" + file[at:]
else:
    file = pdf([typed("The tenant's address is 12 Larch Row.", ballast=5_000_000)])
library = Up()
write("briefs/brief.pdf", file)
library.writer.must("sync", "briefs")
need(text := library.get("brief.pdf.txt"), "no text was stored")
if CONTROL:
    said = "nothing"
elif IN_PAGE:
    said = in_page(
        text_of("library/writer-page.url"),
        f'await click(page, "Add or delete"); await add(["{WORK}/briefs/brief.pdf"]); console.log(JSON.stringify(await outcomes(1)));',
    )
else:
    said = in_node(
        library.writer,
        f"const onlyIfSame = {str('plain' not in sys.argv).lower()};"
        """const bytes = (await import("node:fs")).readFileSync("briefs/brief.pdf");
console.log(JSON.stringify(await reader.put("brief.pdf", bytes, { onlyIfSame })));""",
    )
is_kept = library.get("brief.pdf.txt") == text
print(library.admin("log").out, "The next sync:", library.writer("sync", "briefs"), library.names())
verdict(is_kept, "brief.pdf.txt stays", f"it is {'there' if is_kept else 'gone'}, after {said}")
