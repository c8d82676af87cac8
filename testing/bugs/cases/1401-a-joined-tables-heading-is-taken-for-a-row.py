"""Two sound CSV files are joined with `cat`, and imported. The second has a column `Published?` where the first has its text.
With `moved` it has two columns of its own in front instead. control: that column is called `Published`."""

from harness.local import PILOT, Up
from harness.scene import CONTROL, sys, verdict, write

if "moved" in sys.argv and not CONTROL:
    first = "name,text,judge,notes\nash,Affirmed.,Okafor,none\n"
    second = "office,batch,name,text\nNorth,17,elm,Reversed.\nSouth,18,oak,Vacated.\n"
else:
    first = "name,title,text\nash,Ash v. Elm,Affirmed.\n"
    second = f"name,text,Published{'' if CONTROL else '?'}\nelm,Reversed.,yes\noak,Vacated.,no\n"
library = Up(*PILOT)
done = library.writer("import", write("joined.csv", first + second))
held = {name: library.get(name) for name in library.names()}
wanted = {"ash": b"Affirmed.", "elm": b"Reversed.", "oak": b"Vacated."}
verdict(held == wanted, wanted, f"{held}; {done}")
