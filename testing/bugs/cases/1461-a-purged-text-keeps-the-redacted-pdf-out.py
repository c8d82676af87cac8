"""The text of a long PDF is purged alone, which docs/undoing.md allows. The PDF's file is then redacted, and synced. Neither its
name nor its bytes were ever purged. control: the text is deleted instead."""

from harness.documents import long_pdf, pdf, typed
from harness.local import Up
from harness.scene import CONTROL, read, verdict, write

library = Up("--long-documents")
write("drive/order.pdf", long_pdf())
library.writer.must("sync", "drive")
person, verb = (library.writer, "rm") if CONTROL else (library.admin, "purge")
person.must(verb, "order.pdf.txt")
write("drive/order.pdf", pdf([typed("The tenant's address is withheld.", ballast=400_000)]))
done = library.writer("sync", "drive")
is_redacted = library.reader.must("get", "--long", "order.pdf").data == read("drive/order.pdf")
has_no_text = CONTROL or library.reader("get", "order.pdf.txt").code == 3
verdict(
    is_redacted and has_no_text,
    "the redacted PDF, without a text",
    f"the {'new' if is_redacted else 'old'} one; {done}",
)
