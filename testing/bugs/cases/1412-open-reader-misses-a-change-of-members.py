"""Ada has the local API open. The tenant adds her to a collection, and the command ends with 0. Her next read there is
told that she is no member. With `control` the room is first asked to refresh."""

from harness.clients import room
from harness.programs import do
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, need, verdict, wait_for

library = Rehearsal()
ada = room(library.issue("ada"))
do("tenant", "collection", "create", "Housing")
do("tenant", "collection", "add", "Housing", "clerk", "--write")
library.put("advice", "Settle.", "--collection", "Housing")


def read():
    return ada("GET", "advice", collection="Housing")[0]


def first_read_after(change, due):
    do("tenant", "collection", change, "Housing", "ada")
    if CONTROL:
        ada("POST", None, route="refresh")
    first = read()
    need(wait_for(lambda: read() == due, 30), f"the {change} never took effect")
    return first


need(read() == 403, "she is a member already")
got, _ = zip(*((first_read_after("add", 200), first_read_after("remove", 403)) for _ in range(8)), strict=True)
verdict(set(got) == {200}, "200 each time", got)
