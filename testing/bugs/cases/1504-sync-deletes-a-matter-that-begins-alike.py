"""Each matter's folder is synced with its own name as the prefix. One name ends in a full stop, and another begins with it.
control: it is written without the stop."""

from harness.local import Up
from harness.scene import CONTROL, verdict, write

client = "Acme Inc" if CONTROL else "Acme Inc."
library = Up()
for matter in "Ash", "Elm", f"{client} v. Doe", client:
    for file in "complaint.txt", "order.txt":
        write(f"{matter}/{file}", f"{file} of {matter}")
    said = library.writer("sync", matter, "--prefix", matter, "--delete")
verdict(library.get(f"{client} v. Doe/order.txt"), "the other matter is left alone", said)
