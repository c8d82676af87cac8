"""Many decisions share a page of a table. A brief cites another of them, with other parties, and nothing marks the
page. It must be no sure match for our ruling. In the control the stored citation is marked `(Table)`."""

from harness.clients import search
from harness.local import Up
from harness.scene import CONTROL, need, verdict, write

library = Up()
write("in/ruling", "Affirmed.\n")
write("in/other-case", "See Kemp v. Lusk, 900 F.2d 250 (4th Cir. 1990).\n")
write("in/this-case", "See Vale v. Orr, 900 F.2d 250 (4th Cir. 1990).\n")
write("list.csv", f"name,title,citations\nruling,Vale v. Orr,900 F.2d 250{' (Table)' * CONTROL}\n")
library.writer.must("put", "in", "--details", "list.csv")
library.admin.must("index")
found = search(library.reader, "--citing", "ruling")["documents"]
sure = [one["name"] for one in found if not one["near"] and not one.get("unconfirmed")]
need("this-case" in sure, "the true citer was not found")
verdict("other-case" not in sure, "only this-case as a sure citer", sure)
