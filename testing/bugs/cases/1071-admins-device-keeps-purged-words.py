"""One admin carries out a sealing order, and later another admin carries out a second one, of a collection's
document. control: the same admin carries out both. With `indexed` the first has also run `index`."""

import glob
import hashlib
import sys

from harness.programs import do, must
from harness.rehearsal import Pilot
from harness.scene import CONTROL, verdict

pilot = Pilot()
do("tenant", "collection", "create", "Family")
do("tenant", "collection", "add", "Family", "clerk", "--write")
secret = b"The child lives at the refuge."
pilot.put("first.txt", "An earlier order covers this.", "--everybody")
pilot.put("ruling.txt", "Dismissed.", "--everybody")
pilot.put("sealed.txt", secret, "--collection", "Family")
must(pilot.issue("indexer", "indexer")("index"))
deputy = pilot.issue("deputy", "admin")
if "indexed" in sys.argv:
    must(deputy("index"))
must(deputy("purge", "first.txt"))
print(must((deputy if CONTROL else pilot.admin)("purge", "--collection", "Family", "sealed.txt")))
for words in (["ls"], ["log"], ["export", "after"]):
    must(deputy(*words))
left = glob.glob("state-deputy/**/" + hashlib.sha256(secret).hexdigest(), recursive=True)
verdict(
    not left,
    "a device that has heard of the purge has nothing of the purged document's words",
    "its state folder has the document's stems and pairs, in a file named by its SHA-256" if left else "it has none",
)
