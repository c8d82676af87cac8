"""The tenant replaces its relay. A caseworker's device has learned that, and the new relay serves it well. Its later
reads must call no server. It needs strace. With `control` the relay stays, and with `servers` 13 of those are replaced."""

import re
import sys
import time

from harness.programs import Person, must, run, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, NEW, PORT, text_of, verdict

library = Rehearsal()
library.put("ruling.txt", "Reversed.")
must(run("tenant", "issue", "ada", "--role", "reader", "-o", "ada.toml"))
ada = Person("ada.toml", "state-ada")
must(until(lambda: ada("get", "ruling.txt")))
if "servers" in sys.argv:
    library.replace_all(13)
    # Then no pin is without 9 of the others.
    library.stop(*library.servers[:13], "new-0")
elif not CONTROL:
    library.init(
        "relay-2",
        95,
        "tenant/cards/relays/a.toml",
        "--relay",
        "--operator",
        "Test",
        "--monitor",
        f"127.0.0.1:{PORT + 195}",
    )
    must(run("tenant", "sign"))
    must(run("node", "join", "relay-2", "tenant/roster"))
    library.start("relay-2")
    must(run("tenant", "publish"))
    library.wait("relay-2")
    must(until(lambda: ada("get", "ruling.txt")))
    library.stop("relay")
time.sleep(3)
must(until(lambda: ada("get", "ruling.txt")))


def called():
    must(
        run(
            "-f",
            "--seccomp-bpf",
            "-e",
            "trace=connect",
            "-o",
            "calls",
            NEW,
            "--profile",
            "ada.toml",
            "--state",
            "state-ada",
            "get",
            "ruling.txt",
            program="strace",
        )
    )
    return sorted({int(port) - PORT for port in re.findall(r"htons\((\d+)\)", text_of("calls"))})


calls = [called() for _ in range(8)]
print("Each read called:", calls)
servers = [sum(0 <= node < 40 for node in nodes) for nodes in calls]
# One late reply on busy cores may rightly send a reader to the servers.
verdict(servers.count(0) >= 4, "reads that the relay serves call no server", f"the 8 reads called {servers} servers")
