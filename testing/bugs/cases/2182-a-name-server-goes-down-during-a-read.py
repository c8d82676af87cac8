"""The first of a reader's two name servers goes down when it has answered for 21 of the 40 servers. Every node is up, and a read
without a relay must complete. With `control` it is down from the start."""

from harness.lines import Resolvers
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict


class AllAfterTheFirstFew(set):
    def __contains__(self, host):
        self.add(host)
        return CONTROL or len(self) > 21


resolvers, library = Resolvers(), Rehearsal(has_names=True)
library.put("ruling.txt", "The judgment is reversed.")
resolvers.names_lost_by_the_first = AllAfterTheFirstFew()
done = library.writer("get", "--direct", "ruling.txt", patience=40)
verdict(done.code == 0, "the read completes", done)
