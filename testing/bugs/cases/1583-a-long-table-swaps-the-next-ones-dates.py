"""An American table and a British one are joined and imported. The British one shows its own order with 21/03/2012, so its
05/03/2012 is in March, or is refused. The first has over 4 MiB. control: it is shorter."""

from harness.clients import search
from harness.local import PILOT, Up
from harness.scene import CONTROL, verdict, write

rows = "".join(f"us{n},3/21/2012,{'word ' * 8000}\n" for n in range(10 if CONTROL else 110))
british = "name,Date Decided,text\nalbion,21/03/2012,Allowed.\nwessex,05/03/2012,Dismissed.\n"
library = Up(*PILOT)
said = library.writer("import", write("all.csv", "name,date,text\n" + rows + british))
date = library.get("wessex") and search(library.reader, "wessex")["documents"][0]["date"]
verdict(date in (None, "2012-03-05"), "2012-03-05, or a refusal", f"{date}, {said}")
