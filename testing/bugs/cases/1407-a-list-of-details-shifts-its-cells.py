"""Two lists of details are joined with `cat`, and the second has its columns in another order. With `comma` a title has an
unquoted comma, and its row's last cell is empty. The details must be right, or nothing be uploaded. control: a sound list."""

from harness.clients import search
from harness.local import PILOT, Up
from harness.scene import CONTROL, sys, verdict, write

if CONTROL:
    rest = 'birch.txt,"Birch v. Oak, Inc.",Utah,\n'
elif "comma" in sys.argv:
    rest = "birch.txt,Birch v. Oak, Inc.,Utah,\n"
else:
    rest = 'name,court,title,docket\nbirch.txt,Utah,"Birch v. Oak, Inc.",\n'
library = Up(*PILOT)
write("rulings/ash.txt", "Affirmed.")
write("rulings/birch.txt", "Reversed.")
write("list.csv", "name,title,court,docket\nash.txt,Ash v. Elm,Ohio,24-1\n" + rest)
done = library.writer("put", "rulings", "--details", "list.csv")
held = [
    [hit.get(field) for field in ("title", "court", "docket")] for hit in search(library.reader, "birch")["documents"]
]
wanted = [] if done.code == 2 else [["Birch v. Oak, Inc.", "Utah", None]]
verdict(held == wanted, wanted, f"{held}; {done}")
