"""A program lists a large library of 1,100 documents by a search without words. To spare it 90 pages, it asks for the last ones by
their offset, which has the same limit. control: the library is small."""

from harness.clients import names, search, store
from harness.local import Up
from harness.scene import CONTROL, verdict

library = Up(*() if CONTROL else ("--large-from", 0))
store(library.writer, [{"name": f"note-{n:04}.txt"} for n in range(1100)])
library.admin.must("index")
last = names(search(library.reader, "", "--offset", 1092))
verdict(len(last) == 8, "the last 8 names", last)
