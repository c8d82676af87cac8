"""docs/disasters.md: "`revoke` shuts out every key that was issued to that name, also by a folder that is lost". Ada gets her
first profile, and joins Housing, after the tenant's last backup. The tenant's machine is lost, and its folder restored as the guide
says. Neither `revoke ada` nor `collection remove Housing ada` works, and she reads and writes on. control: she had an earlier
profile before the backup."""

import shutil

from harness.programs import must, tenant
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, put_back, verdict

library = Rehearsal(10)
must(tenant("collection", "create", "Housing"))
if CONTROL:
    must(tenant("issue", "ada", "-o", "earlier.toml"))
shutil.copytree("tenant", "backup")
ada = library.issue("ada", "writer")
must(tenant("collection", "add", "Housing", "ada", "--write"))
ada.store("draft.txt", "a draft", "--collection", "Housing")

put_back("backup", "tenant")
shutil.copy("server-0/roster", "tenant/published/from-a-node")
must(tenant("sign"))
print("remove:", removed := tenant("collection", "remove", "Housing", "ada"))
print("revoke:", revoked := tenant("revoke", "ada"))
got, stored = ada("get", "--collection", "Housing", "draft.txt"), ada.put("later.txt", "forged", "--everybody")
verdict(
    removed.code == revoked.code == 0 and got.code == stored.code == 6,
    "both commands succeed, and she is out",
    f"remove exit {removed.code}, revoke exit {revoked.code}, her get exit {got.code}, her put exit {stored.code}",
)
