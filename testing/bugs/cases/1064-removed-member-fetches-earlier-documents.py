"""A member is removed from a collection, and stays a reader of the library. Her next command comes while no
librarian can be reached. control: an admin runs `reseal` after the removal."""

from harness.programs import do, must
from harness.rehearsal import Pilot
from harness.scene import CONTROL, verdict

pilot = Pilot()
housing = ("--collection", "Housing")
do("tenant", "collection", "create", "Housing")
do("tenant", "collection", "add", "Housing", "clerk", "--write")
do("tenant", "collection", "add", "Housing", "reader")
pilot.put("ruling.txt", "Dismissed.", "--everybody")
must(pilot.reader("get", "ruling.txt"))
pilot.put("advice.txt", "Settle for the deposit.", *housing)
print(do("tenant", "collection", "remove", "Housing", "reader"))
if CONTROL:
    must(pilot.admin("reseal", *housing))
pilot.stop("librarian-1", "librarian-2", "librarian-3")
print("ls:", pilot.reader("ls", *housing))
got = pilot.reader("get", "advice.txt", *housing)
verdict(
    b"deposit" not in got.data,
    "the library does not give her a document of the collection that she had never fetched",
    got,
)
