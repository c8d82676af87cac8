"""A program lists a large library through the API. A colleague then removes the note that had a long PDF's text's name, and the
program puts the PDF again. The reply must not say that the text is lacking. control: it does not list."""

from harness.clients import room
from harness.documents import long_pdf
from harness.local import Up
from harness.scene import CONTROL, need, verdict

library, brief = Up("--large-from", 0), long_pdf()
library.writer.store("brief.pdf.txt", "A note that is in the way.")
library.writer.store("brief.pdf", brief)
library.admin.must("index")
api = room(library.writer.on("room"))
need(api("POST", None, route="refresh")[0] < 300, "it was not refreshed")
need(CONTROL or api("GET", None, route="search")[0] == 200, "it did not list")
library.writer.must("rm", "brief.pdf.txt")
said = api("PUT", "brief.pdf", brief)[2]
need(b"Larch" in library.get("brief.pdf.txt"), "the text was not stored")
verdict(b"text_has_no_name" not in said, "no caution", said)
