"""Every node's folder and the tenant's go back to one backup, and the loss is declared. The keys had been turned a
few times since that backup, and a member has those generations. She is removed now. The generation that this begins
is one that she has already, so her stored keys open what is written afterwards. She copies them into the profile of
a plain reader. In the control the tenant's folder is not put back."""

import re
import shutil

from harness.programs import Person, must, tenant, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, no_scene, put_back, text_of, verdict, write

HOUSING = ("--collection", "Housing")
KEYS = re.compile(r'^keys = (""".*?"""|"[^"]+")', re.M | re.S)
library = Rehearsal(10)
key = must(library.do("profile", "new", "ada.toml")).out.strip()
must(tenant("issue", "ada", "--key", key, "-o", "first.grant"))
must(tenant("collection", "create", "Housing"))
must(tenant("collection", "add", "Housing", "clerk", "--write"))
must(tenant("collection", "add", "Housing", "ada"))
library.put("advice.txt", "Settle for no less than the deposit.", *HOUSING)
folders = library.all + ([] if CONTROL else ["tenant"])
library.stop(*library.all)
for folder in folders:
    shutil.copytree(folder, folder + ".copy")
library.start(*library.all)
library.wait(*library.all)
for _evening in range(5):
    must(tenant("turn-keys"))
must(tenant("issue", "ada", "--key", key, "-o", "renewed.grant"))
must(library.do("profile", "accept", "ada.toml", "renewed.grant"))

library.stop(*library.all)
for folder in folders:
    put_back(folder + ".copy", folder)
library.start(*library.all)
library.wait(*library.all)
must(until(lambda: tenant("declare-loss")))
must(until(lambda: library.do("recover-register", "librarian")))
print("revoke:", must(tenant("revoke", "ada")))
library.put("offer.txt", "They will offer half.", *HOUSING)

if (refused := library.issue("visitor")("get", "offer.txt", *HOUSING)).code != 6:
    no_scene(refused)
write("both.toml", KEYS.sub(lambda _: KEYS.search(text_of("ada.toml"))[0], text_of("visitor.toml")))
both = Person("both.toml", "state-both")
library.stop("librarian")  # so that the device goes on with the keys that it has
print("the earlier document:", both("get", "advice.txt", *HOUSING))
got = both("get", "offer.txt", *HOUSING)
verdict(got.code != 0, "her stored keys to open nothing that was written after her revocation", got)
