"""A large library says that nothing matches for a title's word after the fortieth, and for names that are typed with
other punctuation. With `control` the library is small."""

import itertools
import json

from harness.local import Up
from harness.programs import must
from harness.scene import CONTROL, verdict, write

parties = ", ".join("".join(letters) for letters in itertools.product("BDGKM", "aiu", "lrz", "o"))
TITLES = {
    "zanzibar": f"{parties} v. Zanzibar Shipping",
    "walmart": "Wal-Mart Stores v. Elm",
    "o brien": "State v. O’Brien",
    "de shaney": "DeShaney v. County",
}
library = Up(*([] if CONTROL else ["--large-from", 0]))
write(
    "cases.jsonl",
    "".join(
        json.dumps({"name": f"case-{at}", "text": "Affirmed.", "title": title}) + "\n"
        for at, title in enumerate(TITLES.values())
    ),
)
must(library.writer("import", "cases.jsonl"))
must(library.admin("index"))
answers = {words: json.loads(must(library.reader("search", "--json", words)).out) for words in TITLES}
missed = [words for words, answer in answers.items() if not answer["documents"] and not answer.get("cut_short")]
verdict(not missed, "each of 4 searches finds its case, or says that it is incomplete", f"nothing for {missed}")
