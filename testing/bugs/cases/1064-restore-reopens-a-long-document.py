"""A member is removed, and the collection is resealed. An admin then restores a long document that had been deleted.
control: `reseal` is run once more after the restore."""

import os

from harness.programs import do, must
from harness.rehearsal import Pilot
from harness.scene import CONTROL, verdict

pilot = Pilot()
housing, bundle = ("--collection", "Housing"), os.urandom(400_000)
for words in (
    "allow-long-documents",
    "sign",
    "publish",
    "collection create Housing",
    "collection add Housing clerk --write",
    "collection add Housing reader",
):
    do("tenant", *words.split())
pilot.put("ruling.txt", "Dismissed.", "--everybody")
must(pilot.reader("get", "ruling.txt"))
pilot.put("bundle.bin", bundle, *housing)
must(pilot.writer("rm", "bundle.bin", *housing))
do("tenant", "collection", "remove", "Housing", "reader")
must(pilot.admin("reseal", *housing))
print("restore:", must(pilot.admin("restore", "bundle.bin", *housing)))
if CONTROL:
    must(pilot.admin("reseal", *housing))
pilot.stop("librarian-1", "librarian-2", "librarian-3")
got = pilot.reader("get", "--long", "bundle.bin", *housing)
verdict(
    got.data != bundle,
    "the removed member cannot open what was restored after the reseal",
    f"exit {got.code}, with {len(got.data)} of {len(bundle)} bytes",
)
