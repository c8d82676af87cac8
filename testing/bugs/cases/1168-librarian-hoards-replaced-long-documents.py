"""Six servers are down while four documents of 1 MB are replaced over and over, in a library that keeps no versions.
The librarian keeps those servers' pieces of every replaced version in its memory. With `control` all servers are up."""

import os
from concurrent.futures import ThreadPoolExecutor

from harness.programs import megabytes, must, until
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, verdict, write

library = Rehearsal(settings=[*LONG_DOCUMENTS, ("restore_days = 30", "restore_days = 0")])
library.stop(*library.servers[: 0 if CONTROL else 6])


def replace(rounds):
    def one(number):
        for _ in range(rounds):
            must(until(lambda: library.writer("put", write(f"record-{number}.bin", os.urandom(1_000_000)))))

    with ThreadPoolExecutor() as pool:
        list(pool.map(one, range(4)))
    return megabytes(library.running["librarian"])


before, after = replace(8), replace(40)
verdict(after - before < 100, "under 100 MB of growth in 160 replacements", f"{before} MB, and then {after}")
