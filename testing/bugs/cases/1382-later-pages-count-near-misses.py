"""In a large library, `found` on a later page of a search by name counts the earlier pages' near misses as matches.
The control does the same in a small library."""

from harness.clients import all_pages, store
from harness.local import Up
from harness.scene import CONTROL, need, verdict

library = Up(*[] if CONTROL else ["--large-from", "0"])
store(library.writer, [{"name": f"case-{n}", "title": "Smithson v. Tenant"} for n in range(30)])
library.admin.must("index")
hits, last = all_pages(library.reader, "--limit", "12", "smith")
need(len(hits) > 12 and all(hit["near"] for hit in hits), "there are not two pages of near misses")
print("the command:", library.reader("search", "smith"))
verdict(last["found"] == 0, "found=0, since every result is a near miss", f"found={last['found']}")
