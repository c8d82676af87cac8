"""A document is replaced by a long one, and 17 servers go back to copies from before that. The first version is
still on the disks. `export` must save it in older/, and `give-up` must keep it. Both pass it over, and `--yes`
erases it. control: the replacement is short."""

import os

from harness.programs import must, until
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, read, verdict

library = Rehearsal(40, settings=LONG_DOCUMENTS)
first = b"The brief as it was first filed."
library.put("brief", first)
library.go_back(17, lambda: library.put("brief", os.urandom(200_000 if CONTROL else 600_000)))

promised = library.fates()["brief"]
print("export:", library.admin("export", "backup"))
is_exported = os.path.exists("backup/older/documents/brief") and read("backup/older/documents/brief") == first
print("give-up --yes:", must(until(lambda: library.admin("give-up", "--yes"))))
library.wait(*library.all)
restored, got = library.admin("restore", "brief"), library.admin("get", "brief")
is_back = got.code == 0 and got.data == first
verdict(
    is_exported and is_back,
    "the first version in the export's older/, and back after `restore`",
    f"older/ {'has' if is_exported else 'lacks'} it; give-up said `{promised}`; restore gave [{restored}]",
)
