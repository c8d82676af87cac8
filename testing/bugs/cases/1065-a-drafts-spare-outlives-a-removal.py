"""`turn-keys` is refused in an outage, and leaves its draft as tenant/roster. A member is handed that file. The
tenant's folder is restored from a backup that lacks only the draft, and she is removed. That signs the same version
again, with the same keys, and her spare in the draft opens what is written afterwards. She copies the draft into her
profile. In the control the folder is not restored."""

import base64
import re
import shutil

from harness.programs import Person, must, tenant
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, no_scene, put_back, read, text_of, verdict, write

HOUSING = ("--collection", "Housing")
ROSTER = re.compile(r'^roster = (""".*?"""|"[^"]+")', re.M | re.S)
library = Rehearsal(10)
ada = library.issue("ada")
must(tenant("collection", "create", "Housing"))
must(tenant("collection", "add", "Housing", "clerk", "--write"))
must(tenant("collection", "add", "Housing", "ada"))
shutil.copytree("tenant", "backup")
library.stop(*library.servers)
if tenant("turn-keys").code == 0:
    no_scene("the keys turned with no server up")
handed_out = base64.b64encode(read("tenant/roster")).decode()
library.start(*library.servers)
library.wait(*library.all)

if not CONTROL:
    put_back("backup", "tenant")
    shutil.copy("server-0/roster", "tenant/published/from-a-node")
    print("sign:", must(tenant("sign")))
print("remove:", must(tenant("collection", "remove", "Housing", "ada")))
library.put("offer.txt", "They will offer half.", *HOUSING)
if (refused := ada("get", "offer.txt", *HOUSING)).code != 6:
    no_scene(refused)

library.stop("librarian")  # so that the device goes on with the keys that it has
write("edited.toml", ROSTER.sub(lambda _: f'roster = "{handed_out}"', text_of("ada.toml")))
got = Person("edited.toml", "state-edited")("get", "offer.txt", *HOUSING)
verdict(got.code != 0, "her to open nothing that was written after her removal", got)
