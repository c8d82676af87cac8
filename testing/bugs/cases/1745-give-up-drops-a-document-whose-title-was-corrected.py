"""docs/lost-disks.md: `give-up` calls a document `saved` "if an earlier version of the stripe has it unchanged". A title is corrected
as docs/uploading.md says, by putting the same file again. Most disks then go back to before that. All disks hold those very bytes,
yet the document is taken out: as `older`, or with the argument `none`, where no versions are kept, as `lost` and for good.
With `pdf` it is long, and its text must be saved too. control: another document's upload rewrites the stripe instead."""

import sys

from harness.documents import long_pdf
from harness.programs import until
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, verdict, write

IS_PDF = "pdf" in sys.argv
NAME, RULING = ("ruling.pdf", long_pdf()) if IS_PDF else ("ruling", b"Judgment for the tenant.")
keeping = [("restore_days = 30", "restore_days = 0")] * ("none" in sys.argv)
library = Rehearsal(10, settings=LONG_DOCUMENTS * IS_PDF + keeping)
library.put(NAME, RULING)
READ = f"{NAME}.txt" if IS_PDF else NAME
before = library.writer.must("get", READ).data


def writes():
    if not CONTROL:
        library.put(NAME, RULING, "--details", write("list.csv", f"name,title\n{NAME},Moreau v. Tilden\n"))
    library.put("other", "Another document in its stripe.")


library.go_back(7, writes)
fate = library.fates().get(READ)
until(lambda: library.admin("give-up", "--yes"))
library.wait(*library.all)
got = until(lambda: library.writer("get", READ), 5)
has_title = CONTROL or "Moreau v. Tilden" in library.writer.must("search", "--json", "Moreau").out
verdict(fate == "saved" and got.data == before and has_title, "saved, with its new title", f"{fate}, and {got}")
