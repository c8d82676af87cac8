"""A clerk gets a long PDF's NAME.txt to correct it. A colleague deletes the PDF, and the text goes with it. The
clerk's PUT with If-Match must give 412, and not bring the deleted words back. With `control` the colleague deletes
NAME.txt itself."""

from harness.clients import room
from harness.documents import long_pdf
from harness.local import Up
from harness.scene import CONTROL, need, verdict

library = Up()
api = room(library.writer.on("clerk"))
need(api("PUT", "lease.pdf", long_pdf())[0] == 200, "the PDF was not stored")
status, tag, text = api("GET", "lease.pdf.txt")
need(status == 200, "the PDF has no text")
library.writer.on("colleague").must("rm", "lease.pdf.txt" if CONTROL else "lease.pdf")
need(library.get("lease.pdf.txt") is None, "the text is still there")
status = api("PUT", "lease.pdf.txt", text + b" Checked.", tag)[0]
held = library.get("lease.pdf.txt")
verdict(held is None, "412, and no lease.pdf.txt", f"{status}, and {held}")
