"""A PDF of 5 MB is in the library without its text, and its folder is imported again. control: a PDF of 400 kB."""

from harness.documents import pdf, typed
from harness.local import Up
from harness.scene import CONTROL, verdict, write

library = Up()
for name, size in {"small": 400_000, **({} if CONTROL else {"big": 5_000_000})}.items():
    write(f"in/{name}.pdf", pdf([typed("The tenant's address is 12 Larch Row.", ballast=size)]))
    library.writer.store(f"{name}.pdf.txt", "A note that is in the way.")
print(library.writer("import", "in"))
texts = [name for name in library.names() if name.endswith(".txt")]
for name in texts:
    library.writer.must("rm", name)
print(library.writer.on("other")("import", "in"), library.names())
verdict(all(map(library.get, texts)), "each PDF gets its text", library.names())
