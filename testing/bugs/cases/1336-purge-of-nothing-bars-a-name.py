"""An admin mistypes a number, and is told that nothing was purged. Later the office's folder gets a new file of that name.
control: she does not mistype."""

from harness.local import Up
from harness.scene import CONTROL, need, verdict, write

library = Up()
write("drive/2027-014.txt", "Under seal.")
library.writer.must("sync", "drive")
purge = library.admin("purge", "2027-014.txt" if CONTROL else "2027-041.txt")
need(purge.code == (0 if CONTROL else 3), purge)
write("drive/2027-041.txt", "A new ruling.")
done = library.writer("sync", "drive")
verdict(library.get("2027-041.txt"), "the new ruling is stored", f"purge: {purge}; sync: {done}")
