"""A complaint writes its parties in capitals throughout, as many do. control: only in its caption."""

from harness.clients import search
from harness.local import PILOT, Up
from harness.scene import CONTROL, verdict

TENANT, OWNER = (name if CONTROL else name.upper() for name in ("Maria Hernandez", "John Smith"))
COMPLAINT = f"""UNITED STATES DISTRICT COURT
NORTHERN DISTRICT OF CALIFORNIA

MARIA HERNANDEZ,
    Plaintiff,
v.
JOHN SMITH,
    Defendant.

Case No. 3:20-cv-01234

COMPLAINT

Plaintiff {TENANT} is a tenant who lives in the county and alleges as follows.
Defendant {OWNER} is the owner of the building in which she lives.
"""

library = Up(*PILOT)
library.writer.store("complaint.txt", COMPLAINT)
title = search(library.reader, "complaint")["documents"][0].get("title")
verdict(title == "Maria Hernandez v. John Smith", "Maria Hernandez v. John Smith", title)
