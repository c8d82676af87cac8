"""Another machine imports a folder again, whose PDF of 5 MB has 300 pages of text. Nothing must be stored. control: it has 3 pages."""

import random

from harness.documents import pdf, typed
from harness.local import Up
from harness.scene import CONTROL, verdict, write

library, words = Up(), ["".join(random.choices("etaoinshrdlu", k=7)) for _ in range(20000)]
pages = [typed(*(" ".join(random.choices(words, k=9)) for _ in range(40))) for _ in range(3 if CONTROL else 300)]
write("scans/record.pdf", pdf([typed("The record.", ballast=5_000_000), *pages]))
library.writer.must("import", "scans")
library.writer.on("other").must("import", "scans")
log = library.admin.must("log").out
verdict("replace" not in log, "one entry", log)
