"""A Windows-1252 table and a Windows-1251 one are joined with `cat`, each under its heading. The first one's text must be stored
as it is, or refused. control: they are imported one by one."""

from harness.local import PILOT, Up
from harness.scene import CONTROL, verdict, write

rent = "The rent is £500, or €580, for ½ of the flat."
ruling = "Суд отказал в удовлетворении иска полностью, поскольку истец не представил доказательств."
tables = [f"name;text\nlease;{rent}\n".encode("cp1252"), f"name;text\nruling;{ruling}\n".encode("cp1251")]
library = Up(*PILOT)
for at, table in enumerate(tables if CONTROL else [b"".join(tables)]):
    done = library.writer("import", write(f"{at}.csv", table))
got = library.get("lease")
verdict(got == rent.encode() or got is None and done.code == 2, rent, f"{got and got.decode()}; {done}")
