"""The first of the tenant's two name servers is down, so a look-up takes 5 s. All nodes are up, and readers read.
A revocation must come into force. With `control`, the second name server is down instead."""

from harness.lines import Resolvers
from harness.programs import must, tenant
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict

resolvers, library = Resolvers(), Rehearsal(10, has_names=True)
bob = library.issue("bob")
library.put("ruling.txt", "Reversed.")
resolvers.silent_servers = {Resolvers.ADDRESSES[CONTROL]}
must(bob("get", "ruling.txt"))
tries = [tenant("revoke", "bob"), tenant("publish"), tenant("publish")]
print(*tries, sep="\n")
done = bob("get", "ruling.txt")
verdict(
    done.code == 6,
    "bob is shut out",
    f"the tenant's commands exit with {[it.code for it in tries]}, and bob gets {done}",
)
