"""Tables that `import` and `put --details` could read in two ways, for bugs 1580 to 1584. Each gives one document, which must
be stored as it was meant, or be refused. With `control` each is plain."""

from harness.clients import search
from harness.local import PILOT, Up
from harness.scene import CONTROL, verdict, write

PLAIN = "name,text,date\na,Won.,2012-04-05\n"
TABLES = {
    "quotes": ('name\ttext\tdate\na\t"Won."\t2012-04-05\n', b'"Won."'),
    "none": ("name,text,content,date\na,None,memo,2012-04-05\n", b"None"),
    "id": ("_id,id,text,date\n65ab,a,Won.,2012-04-05\n", b"Won."),
    "dates": ("name,text,date\nb,Lost.,21/3/2012\nname,text,date\na,Won.,4/5/2012\n", b"Won."),
}
library, wrong = Up(*PILOT), {}


def check(name, text, done):
    dates = [hit.get("date") for hit in search(library.reader, "")["documents"] if hit["name"] == name]
    held = library.get(name), dates
    if held != (text, ["2012-04-05"]) and (CONTROL or done.code != 2 or dates):
        wrong[name] = held


for kind, case in TABLES.items():
    table, text = (PLAIN, b"Won.") if CONTROL else case
    check(f"{kind}/a", text, library.writer("import", write(f"{kind}.csv", table), "--prefix", f"{kind}/"))
write("rulings/a", "Won.")
write("list.csv", "name,date\na,2012-04-05\n" + ("" if CONTROL else "name,title,court\nb,Oak v. Fir,Utah\n"))
check("a", b"Won.", library.writer("put", "rulings", "--details", "list.csv"))
verdict(not wrong, "each as it was meant, or refused", wrong or "that")
