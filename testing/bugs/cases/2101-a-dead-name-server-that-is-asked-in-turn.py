"""A reader asks its two name servers in turn (`options rotate`), and one is down. So half of its names come at once, and half
after 5 s. Every node is up, and reads without a relay must complete. With `control` it does not rotate."""

from harness.lines import Resolvers
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, text_of, verdict, write

resolvers, library = Resolvers(), Rehearsal(has_names=True)
library.put("ruling.txt", "The judgment is reversed.")
library.writer.must("get", "--direct", "ruling.txt")
write("resolv.conf", text_of("resolv.conf") + "options rotate\n" * (not CONTROL))
resolvers.silent_servers = {Resolvers.ADDRESSES[0]}
reads = [library.writer("get", "--direct", "ruling.txt", patience=40) for _ in range(2)]
failed = [done for done in reads if done.code]
verdict(not failed, "2 reads complete", f"{len(failed)} failed. {failed[:1]}")
