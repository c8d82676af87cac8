"""A member's credential expires. A document is then written into her collection. She comes back as a plain reader
with a new key, who is in no collection, and copies the `keys` of her old profile into the new one. In the control
the tenant turns the keys after the expiry."""

import re
import time

from harness.programs import Person, must, tenant
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, no_scene, text_of, verdict, write

HOUSING = ("--collection", "Housing")
KEYS = re.compile(r'^keys = (""".*?"""|"[^"]+")', re.M | re.S)
library = Rehearsal(10)
must(tenant("collection", "create", "Housing"))
must(tenant("collection", "add", "Housing", "clerk", "--write"))
key = must(library.do("profile", "new", "ada.toml")).out.strip()
must(tenant("collection", "add", "Housing", key))
# A slow machine needs longer to accept it.
for seconds in (10, 40, 160):
    must(tenant("issue", "ada", "--key", key, "--for", f"{seconds}s", "-o", f"ada-{seconds}.grant"))
    if not (accepted := library.do("profile", "accept", "ada.toml", f"ada-{seconds}.grant")).code:
        break
must(accepted)
time.sleep(seconds + 65)
if CONTROL:
    must(tenant("turn-keys"))
library.put("offer.txt", "They will offer half.", *HOUSING)

visitor = library.issue("visitor")
for who in (Person("ada.toml", "state-ada"), visitor):
    if (refused := who("get", "offer.txt", *HOUSING)).code != 6:
        no_scene(refused)
write("both.toml", KEYS.sub(lambda _: KEYS.search(text_of("ada.toml"))[0], text_of("visitor.toml")))
library.stop("librarian")  # so that the device goes on with the keys that it has
got = Person("both.toml", "state-both")("get", "offer.txt", *HOUSING)
verdict(got.code != 0, "her stored keys to open nothing that was written over 60 s after the expiry", got)
