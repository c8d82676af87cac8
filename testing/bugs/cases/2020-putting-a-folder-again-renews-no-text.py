"""28db192e stored a PDF of 5 MB in a large library, with the words under its black bar in the text beside it. After the upgrade the
clerk does as the changelog says, and puts the folder again. control: she names the file instead. `small`: a small library. `import`."""

from harness.documents import pdf, typed
from harness.local import Up
from harness.scene import CONTROL, OLD, need, sys, verdict, write

library = Up(*() if "small" in sys.argv else ("--large-from", 0), program=OLD)
words, picture = typed("The tenant is", "Amara Okafor", "and she lives here.", ballast=5_000_000)
write("scans/record.pdf", pdf([(words + b" 0 G 22 w 60 689 m 300 689 l S", picture)]))
library.writer.must("put", "scans")
need(b"Okafor" in library.get("record.pdf.txt"), "the old text lacks the name")
library.close()
library = Up()
said = library.writer("import" if "import" in sys.argv else "put", "scans/record.pdf" if CONTROL else "scans")
text = library.get("record.pdf.txt")
verdict(b"Okafor" not in text, "a text without the covered name", (said, text))
