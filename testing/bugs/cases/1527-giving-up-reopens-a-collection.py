"""A member is removed, which seals the collection afresh. Most disks then go back to last night's copies, and an admin
gives up the lost stripes, as docs/lost-disks.md says.
control: the removal came before the copies."""

import re

from harness.programs import do, must, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, need, text_of, verdict, write

library = Rehearsal(40)
housing = ("--collection", "Housing")
library.issue("ada")
for words in ("create Housing", "add Housing clerk --write", "add Housing ada"):
    do("tenant", "collection", *words.split())
key = re.search(r'holder = "ada"\nkey = "(\w+)"', text_of("tenant/issued.toml"))[1]
do("tenant", "issue", "ada", "--key", key, "-o", "again")
do("profile", "accept", "ada.toml", "again")  # her profile now has the collection's keys
library.put("advice.txt", "Settle for the deposit.", *housing)


def remove():
    print("remove:", do("tenant", "collection", "remove", "Housing", "ada").err.splitlines()[-1])


def a_days_work():
    if not CONTROL:
        remove()
    library.put("note.txt", "A note.", *housing)


if CONTROL:
    remove()
library.go_back(30, a_days_work)
print(library.fates())
must(until(lambda: library.admin("give-up", "--yes")))
library.wait(*library.all)
need("ada" not in do("tenant", "collection", "list").out, "she is a member again")
need(b"deposit" in library.writer.must("get", "advice.txt", *housing).data, "it is gone")
# As in kept_keys_open_after (crates/lanternfold/tests): her kept keys, in a plain reader's profile.
ada, keys = library.issue("visitor"), re.compile(r'(?ms)^keys = (""".*?"""|"[^"]+")')
write("visitor.toml", keys.sub(lambda _: keys.search(text_of("ada.toml"))[0], text_of("visitor.toml")))
library.stop("librarian")
got = ada("get", "advice.txt", *housing)
verdict(got.code == 6, "the removed member's keys open no document", got)
