"""`import` exits with 0, and stores something other than the text, for three faulty tables: one with a row that
lacks a cell, one that is cut off before its last cells, and two tables that were joined. A refusal of those rows
passes. With `control` the tables are sound."""

from harness.local import PILOT, Up
from harness.scene import CONTROL, verdict, write

FIRST = "name,title,text,court\na,Ash v. Elm,Affirmed.,Supreme Court\n"
SOUND = FIRST + "b,Oak v. Fir,Reversed in part.,Supreme Court\n"
TABLES = {
    "short": FIRST + "b,Reversed in part.,Supreme Court\n",
    "cut": FIRST + "b,Oak v. Fir,Reversed",
    "joined": FIRST + "name,text,title,court\nb,Reversed in part.,Oak v. Fir,Supreme Court\n",
}
library, wrong = Up(*PILOT), {}
for kind, table in TABLES.items():
    done = library.writer("import", write(f"{kind}.csv", SOUND if CONTROL else table), "--prefix", f"{kind}/")
    held = library.reader("get", f"{kind}/b")
    print(f"{kind}: {done}; b: {held}")
    if done.code == 0 and held.out != "Reversed in part.":
        wrong[kind] = held.out
verdict(not wrong, "'Reversed in part.', or exit code 2", wrong or "that")
