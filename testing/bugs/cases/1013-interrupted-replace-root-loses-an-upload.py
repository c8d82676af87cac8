"""`replace-root --stolen` is killed after it has filed its roster, and before any node has it. The old key's other
holder then publishes a roster with a new secret, and a clerk's upload is acknowledged under it. `tenant publish`
finishes the change, and the upload is gone. With `control` the other roster and the upload come before the command."""

import os
import shutil
import signal
import time

from harness.programs import Person, end, must, run, spawn, until
from harness.rehearsal import RECOVERY, Rehearsal
from harness.scene import CONTROL, NEW, missed_the_moment, no_scene, read, verdict

library = Rehearsal()
library.put("earlier.txt", "From before.")
shutil.copytree("tenant", "second")


def other_roster_and_upload():
    library.publish_a_new_secret("second")
    library.put("meanwhile.txt", "Acknowledged meanwhile.")


if CONTROL:
    other_roster_and_upload()


def filed():
    return {name for name in os.listdir("tenant/published") if name.startswith("roster")}


def rosters():
    return [read(f"{node}/roster") for node in library.all]


before, held = filed(), rosters()
command = spawn([NEW, "tenant", "replace-root", "--stolen", *RECOVERY], "replace.log")
while filed() == before:
    if command.poll() is not None:
        no_scene(read("replace.log"))
end(command, signal.SIGKILL)
time.sleep(1)
if rosters() != held:
    missed_the_moment("the command was killed too late")
if not CONTROL:
    other_roster_and_upload()

print("publish:", publish := run("tenant", "publish"))
if publish.code:
    print("replace-root again:", must(run("tenant", "replace-root", "--stolen", *RECOVERY)))
must(until(lambda: run("recover-register", "librarian")))
got = until(lambda: Person("clerk.toml", "state-new")("get", "meanwhile.txt"), 8)
print("export:", library.admin("export", "backup"))
verdict(got.out == "Acknowledged meanwhile.", "the acknowledged upload", got)
