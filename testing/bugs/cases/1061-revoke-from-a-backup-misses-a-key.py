"""A writer gets a second profile after the tenant's last backup. The tenant's machine is lost, and its folder
restored as docs/disasters.md says, and `tenant sign` lists no change. `tenant revoke` of her name exits with 0, and
she goes on reading and writing. In the control the backup is from after the second profile."""

import shutil
import time

from harness.programs import Person, must, tenant
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, put_back, verdict, write

library = Rehearsal(10)
library.issue("ada", "writer")
shutil.copytree("tenant", "backup")
must(tenant("issue", "ada", "--role", "writer", "-o", "laptop.toml"))
laptop = Person("laptop.toml", "state-laptop")
must(laptop("put", write("draft.txt", "a draft")))
if not CONTROL:
    put_back("backup", "tenant")
shutil.copy("server-0/roster", "tenant/published/from-a-node")
print("sign:", must(tenant("sign")))
print("revoke:", revoked := tenant("revoke", "ada"))
library.put("offer.txt", "They will offer half.")
time.sleep(5)
got, stored = laptop("get", "offer.txt"), laptop("put", write("offer.txt", "forged"))
verdict(
    revoked.code != 0 or got.code == stored.code == 6,
    "a refusal to revoke, or exit 6 for all her keys",
    f"revoke exit {revoked.code}; her put exit {stored.code}; her get {got}",
)
