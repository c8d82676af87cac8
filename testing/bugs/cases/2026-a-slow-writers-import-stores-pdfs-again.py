"""A writer with `--rate 1` imports a folder of 12 long PDFs that are there already. None must be stored again. control: her rate is
1000. `usual`: it is 10."""

from harness.documents import pdf, typed
from harness.programs import holder, must, run
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, sys, verdict, write

library, rate = Rehearsal(), 1000 if CONTROL else 10 if "usual" in sys.argv else 1
for name, role, its in ("slow", "writer", rate), ("fast", "writer", 1000), ("chief", "admin", 100):
    must(run("tenant", "issue", name, "--role", role, "--rate", its, "-o", f"{name}.toml"))
for n in range(12):
    write(f"scans/r{n}.pdf", pdf([typed(f"The record {n}.", ballast=4_400_000)]))
holder("fast").must("import", "scans")
holder("slow").must("import", "scans")
again = holder("chief").must("log").out.count("replace")
verdict(again == 0, "none is replaced", again)
