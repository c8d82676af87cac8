"""The first of the two name servers of a device and its relay is down, so each name takes 5 s. Every node is up, and reads and writes work.
`status` and `doctor` must not report an outage. With `control` the second name server is down instead."""

from harness.lines import Resolvers
from harness.rehearsal import ETCD, Rehearsal, start_etcd
from harness.scene import CONTROL, verdict

resolvers, _ = Resolvers(), start_etcd()
library = Rehearsal(librarians=3, librarian_options=("--etcd", ETCD), has_names=True)
library.put("ruling.txt", "The judgment is reversed.")
resolvers.silent_servers = {Resolvers.ADDRESSES[CONTROL]}
library.put("ruling.txt", "The judgment is affirmed.")
said = [library.writer(command) for command in ("status", "doctor") * 2]
verdict(
    not any(done.code for done in said),
    "exit code 0",
    f"{[done.code for done in said]}. {said[0].err[:300]} {said[1].out[:400]}",
)
