"""A document that came by `sync` is purged, and the next `sync` of the unchanged folder runs. With the argument
`import` or `put`, that command is used. control: the file is first taken out of the folder."""

import os

from harness.programs import must
from harness.rehearsal import Pilot
from harness.scene import CONTROL, need, sys, verdict, write

command = next((word for word in sys.argv[1:] if word in ("import", "put")), "sync")
pilot = Pilot()
for name, text in (("sealed.txt", "The child's name and address."), ("a.txt", "Affirmed."), ("b.txt", "Reversed.")):
    write("drive/" + name, text)
must(pilot.writer(command, "drive"))
print("purge:", must(pilot.admin("purge", "sealed.txt")))
need(pilot.reader("get", "sealed.txt").code == 3, "the purge left the document")
if CONTROL:
    os.remove("drive/sealed.txt")
again = pilot.writer(command, "drive")
got = pilot.reader("get", "sealed.txt")
verdict(got.code == 3, "the purged document stays gone", f"{command}: {again}; get: {got}")
