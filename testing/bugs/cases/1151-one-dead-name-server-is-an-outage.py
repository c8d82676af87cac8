"""The first of a reader's two name servers is down. The system turns to the second after 5 s, so other programs go
on working. A read must complete. With `control`, the second is down instead."""

from harness.lines import Resolvers
from harness.programs import must, run
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, PORT, verdict

resolvers, library = Resolvers(), Rehearsal(has_names=True)
library.put("ruling.txt", "The judgment is reversed.")
must(library.writer("get", "ruling.txt"))

resolvers.silent_servers = {Resolvers.ADDRESSES[CONTROL]}
other = must(run("-fsS", "--noproxy", "*", f"http://relay.test:{PORT + 190}/ready", program="curl"))
print(f"curl reaches the relay by its name in {other.seconds:.1f} s")
reads = [library.writer("get", "ruling.txt", patience=40) for _ in range(3)]
print("doctor:", library.writer("doctor", patience=30))
verdict(
    not any(done.code for done in reads),
    "3 reads complete",
    f"{sum(not done.code for done in reads)} did. The last: {reads[-1]}",
)
