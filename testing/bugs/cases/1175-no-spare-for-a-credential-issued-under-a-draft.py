"""A revocation is refused in an outage, and published when that is over. Somebody whose credential was issued in
between has no spare keys in that roster, and reads nothing new while the librarian is down, though it is the newest
credential. With `control` it is issued before the revocation."""

from harness.programs import holder, must, tenant, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, no_scene, verdict

library = Rehearsal()
library.issue("eve")
if CONTROL:
    library.issue("newcomer")
library.stop(*library.servers[16:])
if (ran := tenant("revoke", "eve")).code != 4:
    no_scene(f"the revocation was not refused: {ran}")
print("revoke:", ran)
if not CONTROL:
    library.issue("newcomer")
library.start(*library.servers[16:])
library.wait(*library.servers, "librarian")
if tenant("publish").code != 0:
    must(tenant("revoke", "eve"))
must(until(lambda: library.writer.put("ruling.txt", "Affirmed.")))
library.stop("librarian")

must(until(lambda: library.admin("get", "ruling.txt")))
ran = until(lambda: holder("newcomer")("get", "ruling.txt"), 5)
verdict(ran.out == "Affirmed.", "everybody's document for the newest credential, with no librarian", ran)
