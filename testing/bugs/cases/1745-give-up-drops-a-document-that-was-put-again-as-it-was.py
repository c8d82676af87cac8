"""One short file is put twice, with the same bytes and the same details. Most disks then go back to between the two. All disks
hold those very bytes, yet `give-up` calls the document `older`. control: it is put only once."""

from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict

RULING = b"Judgment for the tenant."
library = Rehearsal(10)
library.put("ruling", RULING)


def writes() -> None:
    if not CONTROL:
        library.put("ruling", RULING)
    library.put("other", "Another document in its stripe.")


library.go_back(7, writes)
fate = library.fates().get("ruling")
verdict(fate == "saved", "saved", fate)
