"""An order is purged. The clerk gives its redacted copy, which is in the library, the order's file name, and runs
`sync --delete`. control: she gives it another name."""

import os

from harness.local import Up
from harness.scene import CONTROL, verdict, write

library = Up()
for name, text in (
    ("order.txt", "The child's name."),
    ("order-redacted.txt", "Redacted."),
    ("a.txt", "A."),
    ("b.txt", "B."),
):
    write(f"drive/{name}", text)
library.writer.must("sync", "drive")
library.admin.must("purge", "order.txt")
os.remove("drive/order.txt")
os.rename("drive/order-redacted.txt", "drive/order-2.txt" if CONTROL else "drive/order.txt")
done = library.writer("sync", "drive", "--delete")
held = [name for name in library.names() if library.get(name) == b"Redacted."]
verdict(held, "the redacted copy, which nobody purged, under its old name or its new one", f"{held}; sync: {done}")
