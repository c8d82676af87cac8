"""docs/exports.md: the hash file that is kept elsewhere protects against whoever can write to the backup, and "every document
is checked against its hash". A document of last night's export is changed, with its line of the index and the hash file beside
it. Tonight's `export --from` takes it over, says "Exported and verified", and writes a new hash file that vouches for it. So the
copy that is kept elsewhere passes, and the restored library serves the change. control: tonight's export is made without --from."""

import hashlib
import shutil

from harness.local import Up
from harness.scene import CONTROL, PORT, edit, read, verdict, write

TRUE, CHANGED = b"Judgment for the tenant.", b"Judgment for a landlord."


def sha(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


library = Up()
library.writer.store("ruling.txt", TRUE)
library.admin.must("export", "monday")

index = sha(read("monday/index.jsonl"))
write("monday/documents/ruling.txt", CHANGED)
edit("monday/index.jsonl", sha(TRUE), sha(CHANGED))
edit("monday/index.jsonl.sha256", index, sha(read("monday/index.jsonl")))

said = library.admin("export", "tuesday", *(() if CONTROL else ("--from", "monday")))
print(said)
if said.code:
    verdict(True, "the change is noticed", said)
# The hash file is taken to the safe at once, and nobody touches this export.
shutil.copy("tuesday/index.jsonl.sha256", "safe")
library.close()
shutil.copy("safe", "tuesday/index.jsonl.sha256")
got = Up("--from", "tuesday", home="restored", port=PORT + 500).get("ruling.txt")
verdict(got == TRUE, f"the restored library serves {TRUE}", got)
