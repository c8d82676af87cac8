"""Two copies of the tenant's folder each file a roster of one version. The loser is told to copy the node's roster
in, and to sign again. It does, that succeeds, and the other copy's revocation is undone. The laptop falls asleep
while its command waits for a paused server. The tenant revokes somebody from the backup, and the laptop wakes. With
`control`, the laptop's command begins only after the revocation."""

import shutil
import signal

from harness.programs import must, tenant
from harness.rehearsal import Rehearsal, begin_and_fall_asleep
from harness.scene import CONTROL, need, text_of, verdict

library = Rehearsal()
eve = library.issue("eve", "writer")
shutil.copytree("tenant", "laptop")  # `tenant` now plays the restored backup
library.send(signal.SIGSTOP, "server-39")
asleep = None if CONTROL else begin_and_fall_asleep("laptop", "turn-keys")
print("from the backup, revoke eve:", must(tenant("revoke", "eve")))
need(eve.put("brief.txt", "forged").code == 6, "eve is not out")
if asleep:
    asleep.send_signal(signal.SIGCONT)
print(
    "the laptop's command:", (asleep.wait(), text_of("laptop.log")) if asleep else tenant("turn-keys", folder="laptop")
)
library.send(signal.SIGCONT, "server-39")
shutil.copy("server-0/roster", "laptop/published/from-a-node")
print("the laptop, given the node's roster:", tenant("turn-keys", folder="laptop"))
done = eve.put("brief.txt", "forged")
verdict(done.code != 0, "the revoked writer is refused", done)
