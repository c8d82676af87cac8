"""The first of a member's two name servers is down, so a look-up takes 5 s. All nodes are up. Her devices, which have yet
to fetch their keys, must read her collection. With `control`, the second name server is down instead."""

from concurrent.futures import ThreadPoolExecutor

from harness.lines import Resolvers
from harness.programs import must, tenant
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict

resolvers, library = Resolvers(), Rehearsal(10, has_names=True)
ada = library.issue("ada")
must(tenant("collection", "create", "Housing"))
must(tenant("collection", "add", "Housing", "ada"))
must(tenant("collection", "add", "Housing", "clerk", "--write"))
library.put("advice.txt", "Settle.", "--collection", "Housing")
for n in range(6):
    library.put(f"{n}.txt", "Affirmed.", "--everybody")
    library.put(f"{n}.txt", "Reversed.", "--everybody")
resolvers.silent_servers = {Resolvers.ADDRESSES[CONTROL]}
each = ThreadPoolExecutor(3).map
reads = list(each(lambda n: ada.on(f"ada-{n}")("get", "advice.txt", "--collection", "Housing"), range(6)))
restores = list(each(lambda n: library.admin("restore", f"{n}.txt"), range(6)))
failed = {repr(done) for done in reads + restores if done.code}
codes = [[done.code for done in some] for some in (reads, restores)]
verdict(not failed, "6 reads and 6 restores complete", f"exit codes {codes}: {failed}")
