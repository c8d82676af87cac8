"""A clerk takes a wrongly guessed docket number and date off a document. The unchanged folder is then synced.
docs/syncing.md: "Details that were corrected there stay until the file changes", and an unchanged file costs no
write. The folder was first brought in with `import`. With `control` it was brought in with `sync`, so that the
device has a note."""

import json
import subprocess

from harness.local import Up
from harness.scene import CONTROL, PYTHON, need, verdict, write

RULING = """SUPREME COURT OF THE UNITED STATES

No. 24-117

ODILE MOREAU, PETITIONER v. HARLAN TILDEN

[March 21, 2012]

The judgment is reversed.
"""
CORRECT = """
from lanternfold import Client, Details
with Client("library/writer.toml", "state-clerk") as library:
    library.describe("moreau.txt", Details(title="Moreau v. Tilden", court="Supreme Court of the United States"))
"""


def details():
    (hit,) = json.loads(library.reader.must("search", "moreau", "--json").out)["documents"]
    return {field: hit[field] for field in ("title", "docket", "court", "date") if hit.get(field)}


library = Up()
write("rulings/moreau.txt", RULING)
library.writer.must("sync" if CONTROL else "import", "rulings")
print("guessed:", details())
need({"docket", "date"} & set(details()), "nothing was guessed")
need(subprocess.run([PYTHON, "-c", CORRECT]).returncode == 0, "the correction failed")
corrected = details()
need(not {"docket", "date"} & set(corrected), "the correction did not hold")
counts = json.loads(library.writer.must("sync", "rulings", "--json").out)
after = details()
verdict(
    after == corrected and not counts["replaced"],
    f"0 replaced, and {corrected}",
    f"{counts['replaced']} replaced, and {after}",
)
