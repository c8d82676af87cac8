"""A member is removed, which seals her collection afresh. The servers' disks then go back to before that, and the tenant
declares the loss and publishes. The keys that she kept must open nothing. control: the disks go back to after the removal."""

import tomllib

from harness.programs import Person, do, must, tenant, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, text_of, verdict, write

HOUSING = ("--collection", "Housing")
library = Rehearsal(10)
do("tenant", "collection", "create", "Housing")
key = must(library.do("profile", "new", "ada.toml")).out.strip()
do("tenant", "collection", "add", "Housing", "clerk", key, "--write")
do("tenant", "issue", "ada", "--key", key, "-o", "ada.grant")
do("profile", "accept", "ada.toml", "ada.grant")
library.put("advice.txt", "Settle for the deposit.", *HOUSING)


def remove():
    do("tenant", "collection", "remove", "Housing", "ada")


if CONTROL:
    remove()
library.lose(lambda: library.put("note.txt", "Lost.", "--everybody") if CONTROL else remove())
print(must(until(lambda: tenant("publish"))))
library.writer.must("get", "advice.txt", *HOUSING)

library.issue("visitor")
kept, visitors = (tomllib.loads(text_of(f"{who}.toml"))["keys"] for who in ("ada", "visitor"))
write("both.toml", text_of("visitor.toml").replace(visitors, kept))
library.stop("librarian")
got = Person("both.toml", "state-both")("get", "advice.txt", *HOUSING)
verdict(got.code == 6, "exit 6 with the keys that she kept", got)
