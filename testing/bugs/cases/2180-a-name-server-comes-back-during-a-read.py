"""The first of a reader's two name servers is down as a read begins. It comes back when the reader has asked for the relay and
for 24 of the 40 servers. Every node is up, and the read must complete. With `control` it stays down."""

from harness.lines import Resolvers
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict

resolvers, library = Resolvers(), Rehearsal(has_names=True)
library.put("ruling.txt", "The judgment is reversed.")
library.writer.must("get", "ruling.txt")


def read_as_it_comes_back():
    resolvers.to_lose = 10**6 if CONTROL else 2 * 25
    return library.writer("get", "ruling.txt", patience=40)


reads = [read_as_it_comes_back() for _ in range(3)]
failed = [done for done in reads if done.code]
verdict(
    not failed,
    "3 reads complete",
    f"{len(failed)} failed, in {[round(done.seconds, 1) for done in reads]} s. {failed[:1]}",
)
