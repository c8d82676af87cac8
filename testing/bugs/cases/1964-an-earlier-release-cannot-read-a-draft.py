"""The tenant of a library of the release in LANTERNFOLD_BEFORE, such as `28db192e`, signs a change with this release, and publishes
nothing. The earlier program can then revoke nobody. control: the newest published roster is first copied over the draft."""

import os
import shutil

from harness.programs import do
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, edit, verdict

library = Rehearsal(10, program=os.environ["LANTERNFOLD_BEFORE"])
edit("tenant/library.toml", "restore_days = 30", "restore_days = 40")
do("tenant", "sign")
if CONTROL:
    shutil.copy("tenant/published/roster-1", "tenant/roster")
revoked = library.do("tenant", "revoke", "clerk")
verdict(revoked.code == 0, "the earlier program revokes", revoked)
