"""The local API has read through its only relay. Then that goes down, and so does the first of the device's two name servers.
All 40 servers are up, and the next read must complete. With `control` the second name server is down instead."""

from harness.clients import room
from harness.lines import Resolvers
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, need, verdict

resolvers, library = Resolvers(), Rehearsal(has_names=True)
library.put("ruling.txt", "The judgment is reversed.")
api = room(library.writer)
need(api("GET", "ruling.txt")[0] == 200, "the first read failed")
resolvers.silent_servers = {Resolvers.ADDRESSES[CONTROL]}
library.kill("relay")
status, _, body = api("GET", "ruling.txt")
verdict(status == 200, "the read completes", f"{status} {body}")
