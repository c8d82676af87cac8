"""The librarian is paused while a member is removed, and resumes over a minute later, while 4 servers are down. It
seals the next upload under the keys from before the removal, and the removed member reads it. A librarian asks one
server a second for a newer roster, in the order of the shares, beginning at one that follows from its key. The
servers that are down are the next that it asks. With `control` they are the 4 that it asked last."""

import signal
import time

from harness.programs import holder, must, tenant, until
from harness.rehearsal import Rehearsal, first_asked_by
from harness.scene import CONTROL, verdict

HOUSING = ("--collection", "Housing")
library = Rehearsal()
library.issue("ada")
must(tenant("collection", "create", "Housing"))
must(tenant("collection", "add", "Housing", "ada"))
must(tenant("collection", "add", "Housing", "clerk", "--write"))
must(library.writer.put("advice.txt", "Settle for no less than the deposit.", *HOUSING))
must(holder("ada")("get", "advice.txt", *HOUSING))

library.stop("librarian")
began = time.time()
library.start("librarian")
library.wait("librarian")
must(library.writer.put("note.txt", "Nothing new.", *HOUSING))
time.sleep(1.5 - (time.time() - began) % 1)
library.send(signal.SIGSTOP, "librarian")
following = first_asked_by("librarian") + int(time.time() - began) + 1
down = [library.servers[(following + step - (6 if CONTROL else 1)) % 40] for step in range(4)]
library.kill(*down)

print("down:", *down)
print("removing ada:", must(tenant("collection", "remove", "Housing", "ada")))
removed = time.time()
time.sleep(65)
library.send(signal.SIGCONT, "librarian")
time.sleep(0.3)
after = time.time() - removed
print("the upload:", must(until(lambda: library.writer.put("offer.txt", "They will offer half.", *HOUSING))))

library.stop("librarian")  # so that ada's device goes on with the keys that it has
ran = holder("ada")("get", "offer.txt", *HOUSING)
verdict(ran.code != 0, f"exit 6 for a document whose upload began {after:.0f} s after her removal", ran)
