"""A member's credential expires, and a document is then written into her collection. With the `keys` of her old
profile in a visitor's, she lists it. In the control the tenant turns the keys after the expiry."""

import time
import tomllib

from harness.programs import Person, must, tenant
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, text_of, verdict, write

HOUSING = ("--collection", "Housing")
library = Rehearsal(10)
must(tenant("collection", "create", "Housing"))
key = must(library.do("profile", "new", "ada.toml")).out.strip()
must(tenant("collection", "add", "Housing", "clerk", key, "--write"))
must(tenant("issue", "ada", "--key", key, "--for", "1s", "-o", "ada.grant"))
must(library.do("profile", "accept", "ada.toml", "ada.grant"))
time.sleep(62)
if CONTROL:
    must(tenant("turn-keys"))
library.put("offer.txt", "They will offer half.", *HOUSING)

library.issue("visitor")
kept, visitors = (tomllib.loads(text_of(f"{who}.toml"))["keys"] for who in ("ada", "visitor"))
write("both.toml", text_of("visitor.toml").replace(visitors, kept))
library.stop("librarian")
listed = Person("both.toml", "state-both")("ls", *HOUSING)
verdict("offer.txt" not in listed.out, "her keys to open no name from over a minute after the expiry", listed)
