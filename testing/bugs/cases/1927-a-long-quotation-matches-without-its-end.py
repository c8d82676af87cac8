"""A lawyer checks a block quotation of 1,200 characters, whose last sentence the ruling does not have. That must not be a match, or those
words must be named as left out. control: the quotation has 600 characters."""

from harness.clients import search, store
from harness.local import Up
from harness.scene import CONTROL, verdict

SENTENCES = [
    "The landlord gave notice to the tenant, and the tenant gave notice to the landlord.",
    "The notice was not given by the court, and the court was not given the notice.",
]
start = " ".join(SENTENCES * (3 if CONTROL else 7))
library = Up()
store(library.writer, [{"name": "ruling.txt", "text": f"{start} The eviction is upheld."}])
library.admin.must("index")
# Each begins one word later, so that the 1,000th character falls elsewhere.
pages = [search(library.reader, "--text", f'"{start.split(" ", n)[-1]} The eviction is quashed."') for n in range(8)]
wrong = [it for it in pages if it["found"] and not it.get("cut_short") and "quashed" not in str(it["left_out"])]
verdict(not wrong, "no match, or word of what was left out", f"{len(wrong)} of 8 match in silence: {wrong[:1]}")
