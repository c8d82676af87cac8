"""Of 21 JSON records, one has 100 MB: beside its text it has each word's place on the page, which `import` does not
use. With 2 GiB of memory, `import` must store the other 20, and store or name that one. With `control`, the 100 MB
are one string."""

import json

from harness.local import PILOT, Up
from harness.programs import must, run
from harness.scene import CONTROL, NEW, verdict, write

library = Up(*PILOT)
places = ",".join(['{"w":"the","x":412,"y":96}'] * 3_700_000)
unused = json.dumps("x" * len(places)) if CONTROL else f"[{places}]"
lines = [json.dumps({"name": f"ruling-{number}.txt", "text": "The judgment is reversed."}) for number in range(20)]
lines.insert(10, f'{{"name": "record.txt", "text": "The record on appeal.", "places": {unused}}}')
write("rulings.jsonl", "\n".join(lines) + "\n")

done = run(
    f"--data={2 << 30}",
    "--core=0",
    NEW,
    "--profile",
    "library/writer.toml",
    "--state",
    "device",
    "import",
    "rulings.jsonl",
    program="prlimit",
)
stored = len(must(library.reader("ls", "ruling-")).out.split())
verdict(
    stored == 20 and done.code in (0, 2),
    "20 rulings are stored, with exit 0 or 2",
    f"{stored}, with exit {done.code}: {done.err[:60]}",
)
