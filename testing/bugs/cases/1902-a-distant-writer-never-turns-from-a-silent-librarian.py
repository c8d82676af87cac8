"""A writer's round trip is 400 ms. The first of three librarians is paused. Its puts must be stored by the other two.
With `control` the second is paused instead. With `farther` the round trip is 1 s."""

import signal
import sys

from harness.lines import SLOW_GROUP, Line, shell
from harness.rehearsal import ETCD, Rehearsal, start_etcd
from harness.scene import CONTROL, PORT, verdict, write

ONE_WAY = 0.5 if "farther" in sys.argv else 0.2
start_etcd()
library = Rehearsal(10, librarians=3, librarian_options=("--etcd", ETCD))
library.put("ruling.txt", "The judgment is reversed.")
shell("nft add table ip far; nft add chain ip far out '{ type nat hook output priority -100; }'")
for port in (PORT + offset for offset in [*range(10), 90, 91, 92, 93]):
    line = Line(port - 200)
    line.delay_up, line.delay_down, line.connecting = ONE_WAY, ONE_WAY, 2 * ONE_WAY
    shell(f"nft add rule ip far out meta skgid {SLOW_GROUP} tcp dport {port} redirect to :{port - 200}")
library.send(signal.SIGSTOP, library.librarians[CONTROL])
puts = [library.writer("put", write("ruling.txt", f"Draft {n}."), group=SLOW_GROUP) for n in range(4)]
verdict(
    not any(done.code for done in puts),
    "4 puts are stored",
    f"{sum(not done.code for done in puts)} were. The last: {puts[-1]}",
)
