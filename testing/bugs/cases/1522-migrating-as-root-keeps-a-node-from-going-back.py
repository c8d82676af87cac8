"""A server's folder belongs to its own user, and root runs `migrate node`. All that the server needs in order to go back
must still be that user's. With `control` the folder is root's."""

import os
from glob import glob

from harness.earlier import Earlier
from harness.programs import must, run
from harness.scene import CONTROL, verdict

USER = 0 if CONTROL else 4242
library = Earlier()
disks = [f"{node}/data" for node in library.servers]
must(run("migrate", "library", *disks, "--register", "librarian/data/register", "-o", "moved"))
must(run("-R", USER, "server-0", program="chown"))
must(run("migrate", "node", "server-0", "moved/tenant"))
others = [path for path in glob("server-0/**", recursive=True) if os.stat(path).st_uid != USER]
verdict(not others, "every file is the node's user's", others)
