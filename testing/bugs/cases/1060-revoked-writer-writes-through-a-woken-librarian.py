"""The librarian is paused while one writer is revoked and another is removed from a collection. It resumes 65 s
later, while 6 servers are down. Both then replace a document with a plain `put`, though every server that is up has
known for over a minute. A librarian asks one server a second for a newer roster, in the order of the shares. The
servers that are down are the next that it asks. With `control` the librarian is paused only after the two commands."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.programs import Person, must, run, until
from harness.rehearsal import Rehearsal, first_asked_by
from harness.scene import CONTROL, verdict, write

HOUSING = ("--collection", "Housing")
library = Rehearsal()
for name in ("revoked", "removed"):
    must(run("tenant", "issue", name, "--role", "writer", "--rate", 1000, "-o", name + ".toml"))
revoked, removed = (Person(f"{name}.toml", f"state-{name}") for name in ("revoked", "removed"))
must(run("tenant", "collection", "create", "Housing"))
must(run("tenant", "collection", "add", "Housing", "removed", "--write"))
must(removed("put", write("advice.txt", "as filed"), *HOUSING))

library.stop("librarian")
began = time.time()
library.start("librarian")
library.wait("librarian")
must(until(lambda: revoked("put", write("ruling.txt", "as filed"))))
time.sleep(1.5 - (time.time() - began) % 1)
librarian = library.running["librarian"]
if not CONTROL:
    librarian.send_signal(signal.SIGSTOP)
following = first_asked_by("librarian") + int(time.time() - began)
library.kill(*(library.servers[(following + step) % 40] for step in range(6)))
print("remove:", must(run("tenant", "collection", "remove", "Housing", "removed")).out.strip())
print("revoke:", must(run("tenant", "revoke", "revoked")).out.strip())
librarian.send_signal(signal.SIGSTOP)
time.sleep(65)
librarian.send_signal(signal.SIGCONT)
time.sleep(0.3)
with ThreadPoolExecutor() as pool:
    tries = [
        pool.submit(revoked, "put", write("ruling.txt", "by the revoked")),
        pool.submit(removed, "put", write("advice.txt", "by the removed"), *HOUSING),
    ]
print("their puts:", [one.result() for one in tries])
held = [library.admin.must("get", *words).out for words in (["ruling.txt"], ["advice.txt", *HOUSING])]
verdict(held == ["as filed"] * 2, "both documents as filed, 65 s after their writers were shut out", held)
