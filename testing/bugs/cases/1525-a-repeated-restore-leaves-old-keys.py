"""A thief with a clerk's key deletes a collection's long documents. A member leaves. The admin's
`restore --writer` is interrupted (Ctrl-C) once the documents are back, and is run again, as docs/undoing.md says.
control: it is not interrupted."""

import os
import re
import signal

from harness.programs import do, must, spawn
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, missed_the_moment, need, text_of, verdict, wait_for, write

library = Rehearsal(10, settings=LONG_DOCUMENTS)
housing, admin, ada = ("--collection", "Housing"), library.admin, library.issue("ada")
bundles = {f"bundle-{n}.bin": os.urandom(400_000) for n in range(4)}
for words in ("create Housing", "add Housing clerk --write", "add Housing ada"):
    do("tenant", "collection", *words.split())
key = re.search(r'holder = "ada"\nkey = "(\w+)"', text_of("tenant/issued.toml"))[1]
do("tenant", "issue", "ada", "--key", key, "-o", "again")
do("profile", "accept", "ada.toml", "again")  # her profile now has the collection's keys
library.put("ruling.txt", "Dismissed.", "--everybody")
must(ada("get", "ruling.txt"))
for name, bundle in bundles.items():
    library.put(name, bundle, *housing)
first = len(admin.must("log").out.splitlines()) + 1
for name in bundles:
    must(library.writer("rm", name, *housing))
do("tenant", "revoke", "clerk")
do("tenant", "collection", "remove", "Housing", "ada")
undo = ("restore", "--writer", "clerk", "--since", first)
if not CONTROL:
    command = spawn(admin.words(*undo), "restore.log")
    need(wait_for(lambda: admin.on("other")("log").out.count("\trestore\t") == 4, 30, 0.01), "nothing was restored")
    command.send_signal(signal.SIGINT)
    if command.wait() == 0:
        missed_the_moment("it had ended")
print("restore:", must(admin(*undo)))
print("publish:", do("tenant", "publish"))
print("reseals in the log:", admin.must("log").out.count("\treseal\t"))
# As in kept_keys_open_after (crates/lanternfold/tests): her kept keys, in a plain reader's profile.
ada, keys = library.issue("visitor"), re.compile(r'(?ms)^keys = (""".*?"""|"[^"]+")')
write("visitor.toml", keys.sub(lambda _: keys.search(text_of("ada.toml"))[0], text_of("visitor.toml")))
library.stop("librarian")
opened = [name for name, bundle in bundles.items() if ada("get", "--long", name, *housing).data == bundle]
print(ada("get", "--long", "bundle-3.bin", *housing).err)
verdict(not opened, "the removed member opens no restored document", opened)
