"""Two clients' folders came from one archive under each other's names. After a sync the clerk swaps the two names.
Each has a form of the same length, and the archive gave both one time. The next sync must send them. With `control`
the two forms have different times in the archive."""

import io
import os
import tarfile
import time

from harness.local import Up
from harness.scene import CONTROL, need, read, verdict

FORMS = {
    "ortiz": b"Client 2291. Hearing on 2027-03-04. Owes 1200.\n",
    "weber": b"Client 4417. Hearing on 2027-05-19. Owes 3450.\n",
}


library = Up()
with tarfile.open("matters.tar", "w") as archive:
    for at, (client, form) in enumerate(zip(FORMS, reversed(FORMS.values()), strict=False)):
        entry = tarfile.TarInfo(f"matters/{client}/intake.txt")
        entry.size, entry.mtime = len(form), 1_700_000_000 + (at if CONTROL else 0)
        archive.addfile(entry, io.BytesIO(form))
time.sleep(1.1 - time.time() % 1)
need(os.system("tar xf matters.tar") == 0, "tar failed")
time.sleep(4)
library.writer.must("sync", "matters")
for old, new in (("ortiz", "swap"), ("weber", "ortiz"), ("swap", "weber")):
    os.rename(f"matters/{old}", f"matters/{new}")
need(all(read(f"matters/{client}/intake.txt") == form for client, form in FORMS.items()), "the swap failed")

for command in ("sync", "sync", "put"):
    code, _, error = library.writer(command, "matters")
    print(f"{command}: exit {code}: {error}")
    need(code == 0, "it failed")
wrong = {client: held for client, form in FORMS.items() if (held := library.get(f"{client}/intake.txt")) != form}
verdict(
    not wrong, "the library has what the folder has", f"the other client's form under {wrong}" if wrong else "just that"
)
