"""The indexer has Tesseract, and has read one of everybody's scans. The tenant, whose machine has none, removes a member
from an unrelated collection. The scan must still be found, and the command must fail until the index has been made anew.
With `follow` the indexer runs on. control: the tenant has Tesseract."""

import os
import sys

from harness.clients import finds, search
from harness.documents import scan
from harness.programs import do, must, run, spawn, until
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, need, verdict, wait_for

library = Rehearsal(10, settings=LONG_DOCUMENTS)
library.issue("ada")
indexer = library.issue("indexer", "indexer")
do("tenant", "collection", "create", "Housing")
do("tenant", "collection", "add", "Housing", "ada")
library.put("order.pdf", scan("The landlord shall repair the boiler."))
if "follow" in sys.argv:
    spawn(indexer.words("index", "--follow"), "indexer.log")
else:
    indexer.must("index")
need(wait_for(lambda: finds(library.writer, "boiler", "order.pdf"), 120, 1), "the scan was never read")
tenants = os.environ | ({} if CONTROL else {"PATH": os.getcwd()})
print(removed := run("tenant", "collection", "remove", "Housing", "ada", env=tenants))
need("is in force" in removed.out, "the removal was not published")
print("at once:", search(library.writer, "--text", "boiler"))
found = wait_for(lambda: finds(library.writer, "boiler", "order.pdf"), 100 if "follow" in sys.argv else 5, 1)
got = library.writer("search", "--text", "boiler")
must(until(lambda: indexer.on("rebuilding")("index", "--rebuild")))
print(finished := run("tenant", "publish", env=tenants))
codes = removed.code, finished.code
verdict(
    found and codes == (0 if CONTROL else 4, 0),
    "the scan is still found by its words, and the removal succeeds only once the index is under the new keys",
    (got, codes),
)
