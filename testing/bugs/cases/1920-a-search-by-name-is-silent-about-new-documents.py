"""In a large library a ruling is stored and acknowledged while the indexer is down (or in the 10 s that it needs). A search by name
must find it, or say that something was not searched. control: the index is brought up to date first."""

import json

from harness.clients import room, store
from harness.local import Up
from harness.programs import must, run
from harness.scene import CONTROL, PYTHON, need, verdict

library = Up("--large-from", 0)
store(library.writer, [{"name": f"old-{n}.txt"} for n in range(20)])
library.admin.must("index")
api = room(library.writer.on("room"))
status, _, receipt = api("PUT", "moreau.txt", b"Reversed.", title="Moreau v. Tilden")
need(status == 200, receipt)
print("receipt:", receipt)
if CONTROL:
    library.admin.must("index")
python = (
    f"import lanternfold; print(lanternfold.Client({library.reader.profile!r}, 'state-py').search('Moreau v. Tilden'))"
)
plain = library.reader.must("search", "Moreau v. Tilden")
said = {
    "API": api("GET", None, route="search", q="Moreau v. Tilden")[2].decode(),
    "command": plain.out + plain.err,
    "command --json": library.reader.must("search", "--json", "Moreau v. Tilden").out,
    "Python": must(run("-c", python, program=PYTHON)).out,
}
print(json.dumps(said, indent=1), "\n--text, to compare:", library.reader("search", "--text", "reversed"))
signs = "moreau.txt", "unsearched", "Not searched", '"cut_short":true', "cut_short=True"
silent = [who for who, words in said.items() if not any(sign in words for sign in signs)]
verdict(
    not silent,
    "the ruling, or word that a new document was not searched",
    f"neither from {silent}" if silent else "that",
)
