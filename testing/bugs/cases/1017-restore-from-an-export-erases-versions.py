"""A library keeps versions for 365 days. A document was deleted 40 days ago, and is `restorable`. The library is
exported, and a new one is founded from that as docs/exports.md says. It erases the version at once, and nothing
warns of it. The 40 days are the one thing that is not real: they are added to `age_ms` in the export's cover, which
then reads as if the library had run so long. With `control` the new library is given `--restore-days 365`. A refusal
passes."""

import hashlib
import json
import time

from harness.local import Up
from harness.programs import must
from harness.scene import CONTROL, no_scene, read, verdict, write

old = Up("--restore-days", 365, home="old")
must(old.writer("put", write("lease.txt", "The signed lease.")))
must(old.writer("rm", "lease.txt"))
must(old.admin("export", "backup"))
old.close()
path = "backup/history/cover.jsonl"
cover = json.loads(read(path))
print("the cover:", cover)
earlier = hashlib.sha256(read(path)).hexdigest().encode()
write(path, json.dumps({**cover, "age_ms": cover["age_ms"] + 40 * 86_400_000}) + "\n")
write(path + ".sha256", hashlib.sha256(read(path)).hexdigest() + "  cover.jsonl\n")
# The index's hash file covers every list.
write(
    "backup/index.jsonl.sha256",
    read("backup/index.jsonl.sha256").replace(earlier, hashlib.sha256(read(path)).hexdigest().encode()),
)

new = Up("--from", "backup", *(["--restore-days", 365] if CONTROL else []), may_fail=True, home="new")
print("up said:", new.said.strip())
if not new.is_ready:
    verdict(True, "the version, or a refusal", new.said) if "days" in new.said else no_scene(new.said)
time.sleep(15)
print("log:", new.admin("log", "lease.txt"))
restored, held = new.admin("restore", "lease.txt"), new.reader("get", "lease.txt")
verdict(held.out == "The signed lease.", "a version with 325 days left can be restored", restored)
