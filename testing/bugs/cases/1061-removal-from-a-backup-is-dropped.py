"""The tenant's folder is restored from a backup that lacks one roster. `collection remove` is refused, and says to
copy a node's roster in and to sign again. That is done, `publish` ends with 0, and the member reads what is written
afterwards. With `control` the refused command is `revoke`, whose change the same steps keep."""

import os
import shutil

from harness.programs import holder, must, tenant, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict

HOUSING = ("--collection", "Housing")
library = Rehearsal()
library.issue("ada")
must(tenant("collection", "create", "Housing"))
must(tenant("collection", "add", "Housing", "ada"))
must(tenant("collection", "add", "Housing", "clerk", "--write"))
shutil.copytree("tenant", "backup")
must(tenant("turn-keys"))
shutil.rmtree("tenant")
os.rename("backup", "tenant")

command = ("revoke", "ada") if CONTROL else ("collection", "remove", "Housing", "ada")
refusal = tenant(*command)
print(*command, refusal)
if refusal.code != 0:
    shutil.copy("server-0/roster", "tenant/published/from-a-node")
    steps = [tenant("sign"), tenant("publish")]
    print("sign:", steps[0], "\npublish:", steps[1])
    # It would be right, too, to say that the removal is not in the roster, or to ask for this very command again.
    if any(step.code or "remov" in step.out + step.err for step in steps) or "sign or revoke again" not in refusal.err:
        must(tenant(*command))

must(until(lambda: library.writer.put("offer.txt", "They will offer half.", *HOUSING)))
ran = holder("ada")("get", "offer.txt", *HOUSING)
verdict(ran.code != 0, "exit 6 for her, once the advice of the refusal has been followed", ran)
