"""A library is founded from an export, with the shards in root's home. As docs/migrating.md says, operators then delete them.
A document that is stored afterwards is purged. That must succeed, as it did. control: the server's user owns that home."""

import shutil
from glob import glob

from harness.founding import found_in_roots_home
from harness.scene import verdict

library = found_in_roots_home()

for shards in glob("root-of-*/shards"):
    shutil.rmtree(shards)
library.put("later.txt", "Stored long after the founding.")
purged = library.admin("purge", "later.txt")
verdict(purged.code == 0, "exit 0: no copy exists, and none ever had it", purged)
