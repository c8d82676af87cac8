"""The recorder's long mode runs for six minutes, on a library that stops growing. No node may fail its check `creep`.
So short a run cannot tell a leak from caches that are still filling. It takes root, and has no control."""

import json

from harness.programs import run
from harness.scene import REPO, need, verdict

done = run("--long", "--seconds", 360, "--no-package", program=f"{REPO}/testing/audit/promises/run", patience=580)
need(done.code in (0, 1), done)
figures = {what: sizes for what, sizes in json.loads(done.out.splitlines()[0]).items() if "memory" in what}
need(figures, "memory was not sampled")
grown = {what: sizes for what, sizes in figures.items() if sizes[3] > 1.05 * sizes[1] + 1000}
verdict(not grown, "at most a twentieth more in the last quarter than in the second, and 1 MB", grown or figures)
