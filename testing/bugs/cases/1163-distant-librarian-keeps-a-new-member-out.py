"""Every node is up. The relay is near, and the librarian is a round trip of 400 ms away. Somebody who has been
issued a profile and then added to a collection is told at every try that she is no member, since each command stops
waiting for her keys after 800 ms, and then ends. With `control` the round trip is 50 ms."""

import time

from harness.lines import Line
from harness.programs import holder, must, tenant
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, PORT, verdict

HOUSING = ("--collection", "Housing")
line, library = Line(PORT + 91), Rehearsal(behind=["librarian"])
must(tenant("collection", "create", "Housing"))
must(tenant("collection", "add", "Housing", "clerk", "--write"))
must(library.writer.put("advice.txt", "Settle.", *HOUSING))
line.connecting = 0.05 if CONTROL else 0.4
line.delay_up = line.delay_down = line.connecting / 2

library.issue("ada", "writer")
must(holder("ada")("ls"))
must(tenant("collection", "add", "Housing", "ada", "--write"))
time.sleep(2)
reads = [holder("ada")("get", "advice.txt", *HOUSING) for _ in range(8)]
print(
    "in Housing, ls:",
    holder("ada")("ls", *HOUSING).code,
    "put:",
    holder("ada").put("note.txt", "A note.", *HOUSING).code,
)
print(
    "her put for everybody, by the same librarian:", must(holder("ada").put("ruling.txt", "Affirmed.", "--everybody"))
)
codes = [ran.code for ran in reads]
verdict(6 not in codes, "a member to read with every node up", f"exit codes {codes}, the first {reads[0]}")
