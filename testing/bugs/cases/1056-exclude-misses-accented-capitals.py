"""`sync --exclude` with a pattern that has an accented letter in the other case, or a ? or [...] for such a letter.
docs/syncing.md: it "neither uploads nor deletes what matches, in either case of letters". With `control` the same
names have no accents."""

import unicodedata

from harness.local import PILOT, Up
from harness.scene import CONTROL, need, verdict, write


def spelt(text):
    return unicodedata.normalize("NFD", text).encode("ascii", "ignore").decode() if CONTROL else text


library = Up(*PILOT)
for number in range(5):
    write(f"office/ruling-{number}.txt", f"ruling {number}")
library.writer.must("sync", "office")
private = [spelt(name) for name in ("MUÑOZ/intake.txt", "Ébauches/plea.txt", "Peña/notes.txt", "García/notes.txt")]
for name in private:
    write(f"office/{name}", "not for the library")
write("kept.txt", "uploaded by hand")
kept = spelt("ÁLVAREZ/by-hand.txt")
library.writer.on("colleague").must("put", "kept.txt", "--name", kept)

patterns = [spelt(it) for it in ("muñoz", "ébauches", "Pe?a", "Garc[ií]a", "álvarez")]
code, out, error = library.writer("sync", "office", "--delete", *[f"--exclude={it}" for it in patterns])
print(f"--exclude {patterns}: exit {code}\n{out.decode()}{error}")
need(code in (0, 2), "the sync failed")
uploaded = [name for name in private if library.get(name) is not None]
deleted = [kept] if library.get(kept) is None else []
verdict(
    not uploaded and not deleted,
    "nothing that is excluded is uploaded or deleted",
    f"uploaded {uploaded}, deleted {deleted}",
)
