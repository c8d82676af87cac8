"""The first of a writer's two name servers is down, so each name takes 5 s. One of three librarians is down too. A put must
be stored by the other two. With `control` the second name server is down instead. With `paused` the librarian is paused."""

import signal
import sys

from harness.lines import Resolvers
from harness.rehearsal import ETCD, Rehearsal, start_etcd
from harness.scene import CONTROL, verdict

resolvers, _ = Resolvers(), start_etcd()
library = Rehearsal(10, librarians=3, librarian_options=("--etcd", ETCD), has_names=True)
library.put("ruling.txt", "The judgment is reversed.")
resolvers.silent_servers = {Resolvers.ADDRESSES[CONTROL]}
library.send(signal.SIGSTOP if "paused" in sys.argv else signal.SIGKILL, "librarian-1")
puts = [library.writer.put("ruling.txt", f"Draft {n}.") for n in range(3)]
verdict(
    not any(done.code for done in puts),
    "3 puts are stored",
    f"{sum(not done.code for done in puts)} were. The last: {puts[-1]}",
)
