"""A folder is put again from another device with --keep-details, and twice from the first with --clear-details.
docs/syncing.md: "The same bytes with the same details add nothing to the log or to the earlier versions." These
files have no details. With `control` the two options are left out."""

from harness.local import Up
from harness.scene import CONTROL, verdict, write

library = Up()
for number in range(20):
    write(f"notes/{number}.txt", f"note {number}")


def entries():
    return len(library.admin.must("log").out.splitlines())


library.writer.must("put", "notes")
before = entries()
for device, option in (("b", "--keep-details"), ("a", "--clear-details"), ("a", "--clear-details")):
    library.writer.on(device).must("put", "notes", *([] if CONTROL else [option]))
    print(f"after {'a plain put' if CONTROL else option}: {entries()} entries in the log")
verdict(entries() == before, f"the log stays at {before} entries", str(entries()))
