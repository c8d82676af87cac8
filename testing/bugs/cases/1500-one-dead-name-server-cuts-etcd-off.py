"""The librarians reach etcd by its name. The first of their two name servers is down, so a look-up takes 5 s, and etcd
restarts once. Writes must work again. With `control`, the second name server is down instead."""

from harness.lines import Resolvers
from harness.programs import end, must, run, until
from harness.rehearsal import ETCD, Rehearsal, start_etcd
from harness.scene import CONTROL, verdict

resolvers, etcd, url = Resolvers(), start_etcd(), ETCD.replace("127.0.0.1", "etcd.test")
library = Rehearsal(10, librarians=3, librarian_options=("--etcd", url))
library.put("before", "Affirmed.")

resolvers.silent_servers = {Resolvers.ADDRESSES[CONTROL]}
end(etcd)
start_etcd()
other = must(run("-fsS", "--noproxy", "*", f"{url}/health", program="curl"))
print(f"curl reaches etcd by its name in {other.seconds:.1f} s")
done = until(lambda: library.writer.put("after", "Reversed."), 45)
if done.code:
    resolvers.silent_servers = set()
    print("with the name server back:", until(lambda: library.writer.put("after", "Reversed.")))
verdict(done.code == 0, "a write completes within 45 s, with every node and etcd up", done)
