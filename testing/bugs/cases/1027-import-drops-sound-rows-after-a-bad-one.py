"""A CSV of 500 short notes, quoted only where it must be, has one row with a stray quote. docs/importing.md: "Bad
rows are reported with their lines, the rest are stored". With `control` every cell is quoted."""

from harness.local import PILOT, Up
from harness.scene import CONTROL, need, verdict, write

library = Up(*PILOT)
row = '"note-{0}","Called the client about matter {0}"' if CONTROL else "note-{0},Called the client about matter {0}"
rows = [row.format(number) for number in range(500)]
rows[10] = 'note-10,"Not guilty" was the plea'
write("notes.csv", "\r\n".join(["name,text", *rows, ""]))
code, _, error = library.writer("import", "notes.csv")
print(f"exit {code}: {error}")
need(code in (0, 2), "the import failed")
stored = set(library.names()) - {"note-10"}
verdict(len(stored) == 499, "the 499 sound rows are stored", f"{len(stored)} of them")
