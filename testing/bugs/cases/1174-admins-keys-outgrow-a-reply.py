"""A library has 4,096 collections, and its root key has been replaced 4 times. An admin's keys are then longer than
any reply may be, so with every node up an admin's device never gets them. With `control` it has 1,000 collections."""

from harness.programs import must, tenant, until
from harness.rehearsal import RECOVERY, Rehearsal
from harness.scene import CONTROL, verdict

HOUSING = ("--collection", "Housing")
library = Rehearsal()
must(tenant("collection", "create", "Housing", *[f"Matter {n}" for n in range(999 if CONTROL else 4095)]))
must(tenant("collection", "add", "Housing", "clerk", "--write"))
for _ in range(4):
    must(tenant("replace-root", *RECOVERY))
must(until(lambda: library.writer.put("advice.txt", "Settle.", *HOUSING)))
must(until(lambda: library.writer("get", "advice.txt", *HOUSING)))

ran = until(lambda: library.admin("get", "advice.txt", *HOUSING), 15)
print("log:", library.admin("log"))
print("export:", library.admin("export", "exported"))
verdict(ran.out == "Settle.", "an admin to read every collection", f"after 15 s of tries {ran}")
