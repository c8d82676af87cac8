"""A PDF of 5 MB is in the library without its text, and its folder is imported again. With `large` it is put again, into a
large library. control: a PDF of 400 kB."""

from harness.documents import pdf, typed
from harness.local import Up
from harness.scene import CONTROL, sys, verdict, write

library, send = (Up("--large-from", 0), "put") if "large" in sys.argv else (Up(), "import")
for name, size in {"small": 400_000, **({} if CONTROL else {"big": 5_000_000})}.items():
    write(f"in/{name}.pdf", pdf([typed("The tenant's address is 12 Larch Row.", ballast=size)]))
    library.writer.store(f"{name}.pdf.txt", "A note that is in the way.")
print(library.writer(send, "in"))
texts = [name for name in library.names() if name.endswith(".txt")]
for name in texts:
    library.writer.must("rm", name)
print(library.writer.on("other")(send, "in"), library.names())
verdict(all(map(library.get, texts)), "each PDF gets its text", library.names())
