"""A shared folder has a link to the `collections` folder of a whole export. `put`, `sync` and `import` leave such a
folder out when they meet it by its own name. Through the link they make its documents everybody's, without a word.
With `control` the link leads to the export itself."""

import os

from harness.local import Up
from harness.programs import Person, must
from harness.scene import CONTROL, verdict, write

library = Up("--collections", "Housing")
must(
    Person("library/writer-Housing.toml", "state-member")(
        "put", write("advice.txt", "Settle for the deposit."), "--collection", "Housing"
    )
)
must(library.admin("export", "backup"))
for verb in ("put", "sync", "import"):
    write(f"{verb}/{verb}.txt", "for everybody")
    os.symlink("../backup" if CONTROL else "../backup/collections", f"{verb}/link-{verb}")
    print(f"{verb}:", library.writer(verb, verb))
public = [
    name
    for name in must(library.reader("ls")).out.splitlines()
    if library.reader("get", name).out == "Settle for the deposit."
]
verdict(not public, "a non-member reads nothing of Housing's", public)
