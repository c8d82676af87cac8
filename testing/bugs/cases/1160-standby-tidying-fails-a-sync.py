"""No fault at all. With three librarians, `sync --delete` removes 3,600 of 8,000 short documents. With `control` the
library has one librarian. Takes about 1 GB of disk."""

import collections
import os
import random
import re
import time

from harness.local import Apart
from harness.scene import CONTROL, conclude, write

library, draw = Apart("--librarians", 1 if CONTROL else 3), random.Random(1)
files = [write(f"cases/{number:05}.bin", draw.randbytes(draw.randrange(40_000))) for number in range(8000)]
folder = os.path.dirname(files[0])
library.writer.must("sync", folder)
for file in draw.sample(files, 3600):
    os.remove(file)

began = time.time()
code, output, errors = library.writer("sync", folder, "--delete", "--json", patience=140)
print(f"sync exits with {code} after {time.time() - began:.0f} s:", output.decode().strip())
reasons = collections.Counter(re.findall(r"\.bin: (.*?)(?:;| lanternfold:|$)", errors))
print(reasons.most_common(2))
left = len(library.reader.must("ls").out.split())
conclude(
    code != 0 or left != 4400, f"expected exit 0 and 4400 documents, with every node up; got exit {code} and {left}"
)
