"""The relay is paused. An admin carries out a sealing order, and misspells the name. docs/undoing.md: "It exits with
3 if there was nothing of that name, so that a misspelling does not pass for a purge." It exits with 0, and the
document stays. Any other exit code than 0 passes. With `control` the relay runs. With `plain` there is no fault: the
keys have turned, and the admin uses a new device."""

import signal
import time

from harness.programs import Person, must, run
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, sys, verdict

library = Rehearsal(40)
library.put("sealed.txt", "Under seal.")
must(library.admin("ls"))
if "plain" in sys.argv and not CONTROL:
    must(run("tenant", "turn-keys"))
    time.sleep(2)
    library.admin = Person("registrar.toml", "state-new")
elif not CONTROL:
    library.running["relay"].send_signal(signal.SIGSTOP)
done = library.admin("purge", "seald.txt")
library.running["relay"].send_signal(signal.SIGCONT)
verdict(done.code != 0, "exit code 3", f"{done}; and sealed.txt reads {library.writer('get', 'sealed.txt').out!r}")
