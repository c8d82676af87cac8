"""A clerk takes a wrongly guessed docket number and date off a document, and the same file is then put with `--keep-details`.
control: it is put without that option."""

import json
import subprocess

from harness.local import Up
from harness.scene import CONTROL, PYTHON, need, verdict

RULING = "SUPREME COURT OF THE UNITED STATES\n\nNo. 24-117\n\nODILE MOREAU, PETITIONER v. HARLAN TILDEN\n\n[March 21, 2012]\n\nReversed.\n"
CORRECT = """
from lanternfold import Client, Details
with Client("library/writer.toml", "state-clerk") as library:
    library.describe("moreau.txt", Details(title="Moreau v. Tilden", court="Supreme Court of the United States"))
"""


def details():
    (hit,) = json.loads(library.reader.must("search", "moreau", "--json").out)["documents"]
    return {field: hit[field] for field in ("title", "docket", "court", "date") if hit.get(field)}


library = Up()
library.writer.store("moreau.txt", RULING)
need("docket" in details(), "nothing was guessed")
need(subprocess.run([PYTHON, "-c", CORRECT]).returncode == 0, "the correction failed")
corrected = details()
library.writer.store("moreau.txt", RULING, *([] if CONTROL else ["--keep-details"]))
verdict(details() == corrected, corrected, details())
