"""docs/lost-disks.md: `give-up` calls a document `saved` "if an earlier version of the stripe has it unchanged". A title is corrected
as docs/uploading.md says, by putting the same file again. Most disks then go back to before that. All disks hold those very bytes,
yet the document is taken out: as `older`, or with the argument `none`, where no versions are kept, as `lost` and for good.
control: another document's upload rewrites the stripe instead."""

import sys

from harness.programs import until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict, write

RULING = b"Judgment for the tenant."
library = Rehearsal(10, settings=[("restore_days = 30", "restore_days = 0")] * ("none" in sys.argv))
library.put("ruling", RULING)


def writes():
    if not CONTROL:
        library.put("ruling", RULING, "--details", write("list.csv", "name,title\nruling,Moreau v. Tilden\n"))
    library.put("other", "Another document in its stripe.")


library.go_back(7, writes)
fate = library.fates().get("ruling")
until(lambda: library.admin("give-up", "--yes"))
library.wait(*library.all)
got = until(lambda: library.writer("get", "ruling"), 5)
verdict(fate == "saved" and got.data == RULING, "saved, and it can be read", f"{fate}, and {got}")
