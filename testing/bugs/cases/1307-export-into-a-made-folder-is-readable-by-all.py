"""`mkdir backup && lanternfold export backup`, under the usual umask. The lists are for the owner alone, but any
user of the machine can read the documents, a collection's privileged ones and the deleted ones. With `control` the
export makes the folder itself. A refusal passes. It must run as root, to try as `nobody`."""

import os
import subprocess

from harness.programs import must, run
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, WORK, verdict

os.umask(0o022)
os.chmod(WORK, 0o755)
library = Rehearsal(10)
must(run("tenant", "collection", "create", "Housing"))
must(run("tenant", "collection", "add", "Housing", "clerk", "--write"))
library.put("advice.txt", "SECRET advice", "--collection", "Housing")
library.put("misfiled.txt", "SECRET deleted", "--everybody")
must(library.writer("rm", "misfiled.txt", "--everybody"))
if not CONTROL:
    os.mkdir("backup")
print("export:", library.admin("export", "backup"))
seen = subprocess.run(
    ["grep", "-rs", "SECRET", "backup"], user=65534, group=65534, extra_groups=[], capture_output=True, text=True
).stdout
verdict(not seen, "another user reads nothing of the export", seen or "nothing")
