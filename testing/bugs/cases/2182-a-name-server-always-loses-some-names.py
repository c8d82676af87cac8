"""A reader's first name server never answers for 10 of the 40 servers, and its second does. Every node is up, and a read without
a relay must complete. With `control` it answers for none, so that every name takes 5 s."""

from harness.lines import Resolvers
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict

resolvers, library = Resolvers(), Rehearsal(has_names=True)
library.put("ruling.txt", "The judgment is reversed.")
resolvers.names_lost_by_the_first = set(library.all if CONTROL else library.servers[::4])
done = library.writer("get", "--direct", "ruling.txt", patience=40)
verdict(done.code == 0, "the read completes", done)
