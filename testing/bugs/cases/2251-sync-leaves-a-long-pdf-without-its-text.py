"""A clerk's folder had her own `brief.pdf.txt`. She removes it, adds the long `brief.pdf`, and runs `sync --delete`,
twice. No other document has the text's name then, so the PDF must have its text. control: she syncs in between."""

import os

from harness.documents import long_pdf
from harness.local import Up
from harness.scene import CONTROL, verdict, write

library = Up()
for name in ("one.txt", "two.txt", "brief.pdf.txt"):
    write(f"briefs/{name}", "A clerk's note.")


def sync():
    return library.writer.must("sync", "briefs", "--delete")


sync()
os.remove("briefs/brief.pdf.txt")
if CONTROL:
    sync()
write("briefs/brief.pdf", long_pdf())
said = [sync(), sync()]
text = library.get("brief.pdf.txt")
verdict(b"Larch Row" in (text or b""), "the PDF's text", f"{text}, after {said}")
