"""A kept long version is lost on 17 disks. No reader is harmed. `restore` of it then exits with 0: it displaces the
sound document with one that cannot be read, and long reads of another document are refused from then on. A refusal
of the restore passes. With `control` the version is lost on 16 disks."""

import os
import time

from harness.programs import until
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, no_scene, verdict

library = Rehearsal(settings=LONG_DOCUMENTS)
first, other = os.urandom(1_000_000), os.urandom(1_000_000)
library.put("record.bin", first)
library.put("record.bin", b"the short replacement")
time.sleep(2)
(row,) = [name for name in library.files("server-0", "volume-") if os.path.getsize(f"server-0/data/{name}") > 100_000]
library.put("other.bin", other)

hit = library.servers[: 16 if CONTROL else 17]
library.kill(*hit)
for node in hit:
    os.remove(f"{node}/data/{row}")
library.start(*hit)
time.sleep(10)


def get(name):
    return until(lambda: library.writer("get", "--long=4", name), 12)


if get("other.bin").data != other:
    no_scene("long reads fail before the restore")

print("restore:", restore := library.admin("restore", "record.bin"))
record, another = get("record.bin"), get("other.bin")
is_right = record.data == (b"the short replacement" if restore.code else first) and another.data == other
verdict(
    is_right,
    "both documents can be read",
    f"restore exited with {restore.code}, get of it with {record.code}, and get of the other with {another.code}",
)
