"""An editor has moved a file aside to save it, and moves the new one in only after `sync --delete` has ended. With
`control` it does so before."""

import os

from harness.local import Up
from harness.scene import CONTROL, verdict, write

library = Up()
for number in range(30):
    write(f"briefs/{number}.txt", f"brief {number}")
words = "sync", "briefs", "--delete", "--exclude", "*.bak"
library.writer.must(*words)
os.rename("briefs/7.txt", "briefs/7.txt.bak")
if CONTROL:
    write("briefs/7.txt", "brief 7, corrected")
done = library.writer.must(*words)
verdict(library.get("7.txt") is not None, "a document that is being saved stays", done)
