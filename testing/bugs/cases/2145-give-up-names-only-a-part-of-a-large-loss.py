"""docs/lost-disks.md: without `--yes`, `give-up` "prints a line for each document in such a stripe". Most disks go back to before an import
of more than 4,096 stripes. It names only a part, and states that number as the whole. `--yes` then also gives up documents that it never
named. Small slots only make it quick: a library of 100 GB has 16,667 stripes. control: the import has 500 stripes."""

import base64
import json
import os
import re

from harness.programs import must, run
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, WORK, edit, verdict, write

COUNT = 2_000 if CONTROL else 18_000
# Its 50,000 files are quicker in memory.
must(run("-t", "tmpfs", "none", WORK, program="mount"))
os.chdir(WORK)
library = Rehearsal(10, begin=False)
edit("tenant/library.toml", "lanes = 2", "lanes = 2\nslot_bytes = 2048")
library.begin()
records = ({"name": f"ruling-{n}", "text": base64.b85encode(os.urandom(1500)).decode()} for n in range(COUNT))
write("rulings.jsonl", "\n".join(map(json.dumps, records)))
library.go_back(7, lambda: library.writer.must("import", "rulings.jsonl"))
library.fates()
done = library.admin("give-up")
named = set(re.findall(r"(?m)^lost\t(.*)", done.out))
print(len(named), "are named.", done.err)
given_up = set(re.findall(r"(?m)^lost\t(.*)", library.admin("give-up", "--yes", patience=480).out))
verdict(
    len(named) == COUNT and given_up == named,
    f"a line for each of the {COUNT} lost documents, before and as they are given up",
    f"{len(named)} lines, and --yes has given up {len(given_up)}, {len(given_up - named)} of them never named",
)
