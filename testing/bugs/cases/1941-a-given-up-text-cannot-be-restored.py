"""A long PDF is replaced, so its text goes. Then the disks are copied. A clerk writes the PDF's name again, and uploads `brief.pdf.txt`.
Most disks go back. If `give-up` calls that name `older`, `restore` must bring something back. control: it was no PDF's text."""

from harness.documents import long_pdf
from harness.programs import must, until
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, need, verdict

library, name = Rehearsal(10, settings=LONG_DOCUMENTS), "brief.pdf.txt"
first = name if CONTROL else "brief.pdf"
library.put(first, "An earlier upload." if CONTROL else long_pdf())
library.put("brief.pdf", "Withdrawn.")


def writes() -> None:
    library.put("brief.pdf", "Filed again.")
    library.put(name, "The clerk's own transcript.")


library.go_back(8, writes)
fates = library.fates()
need(name in fates, fates)
must(until(lambda: library.admin("give-up", "--yes")))
library.wait(*library.all)
restored = [library.admin("restore", one) for one in sorted(fates) if fates[one] == "older"]
got = library.admin("get", name)
verdict(fates[name] == "lost" or got.code == 0, "`lost`, or a document", f"{fates}; restore: {restored}; get: {got}")
