"""A sound PDF of 2,001 pages, as a record on appeal may have. Control: it has 2,000."""

import re

from harness.documents import pdf, typed
from harness.local import PILOT, Up
from harness.scene import CONTROL, need, verdict

page = typed(*["The witness was sworn and then gave her evidence to the court."] * 4)
done = Up(*PILOT).writer.put("record.pdf", pdf([page] * (2000 if CONTROL else 2001)))
need(done.code in (0, 2), done)
verdict(
    "damaged" not in done.err or re.search(r"\bpages\b", done.err), "no caution, or one that speaks of its pages", done
)
