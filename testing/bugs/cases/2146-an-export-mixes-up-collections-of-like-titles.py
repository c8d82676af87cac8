"""docs/exports.md: an upload of an export leaves out a collection's folder "unless `--collection` has its title". But titles are compared with
every sign turned into `-`. So putting one collection back also gives its members another's documents. control: the titles differ in a letter."""

from harness.programs import must, tenant
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict

OWN, OTHER = "Matter 1-2", "Matter 1.3" if CONTROL else "Matter 1.2"
SECRET = b"Settle for no less than the deposit."
library = Rehearsal(10)
ada = library.issue("ada")
must(tenant("collection", "create", f"{OWN},{OTHER}"))
must(tenant("collection", "add", f"{OWN},{OTHER}", "clerk", "--write"))
must(tenant("collection", "add", OWN, "ada"))
library.put("brief.txt", "The motion is opposed.", "--collection", OWN)
library.put("advice.txt", SECRET, "--collection", OTHER)
library.admin.must("export", "backup")
stored = library.writer("--collection", OWN, "put", "backup/collections")
names = ada.must("--collection", OWN, "ls").out.splitlines()
shown = [name for name in names if ada("--collection", OWN, "get", name).data == SECRET]
verdict(not shown, f"a member of {OWN} alone gets nothing of {OTHER}", f"she gets {shown}; {stored}")
