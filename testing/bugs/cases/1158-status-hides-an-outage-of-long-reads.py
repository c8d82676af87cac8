"""Seventeen servers lose their piece of one wide stripe, which holds one long document. Every `get --long` is then
refused, also for other documents. `status` and `doctor` exit with 0, and say that 6 more servers can fail. control:
sixteen lose it, so that it is rebuilt."""

import os
import time

from harness.programs import until
from harness.rehearsal import LONG_DOCUMENTS, Rehearsal
from harness.scene import CONTROL, no_scene, verdict

library = Rehearsal(40, settings=LONG_DOCUMENTS)
other = os.urandom(2_000_000)
library.put("other-scan", other)
time.sleep(1)
before = set(os.listdir("server-0/data"))
library.put("scan", os.urandom(600_000))
time.sleep(1)
wide = [
    name for name in set(os.listdir("server-0/data")) - before if os.path.getsize("server-0/data/" + name) > 100_000
]
if not wide:
    no_scene("the long document made no large file")
library.stop(*library.all)
for node in library.servers[: 16 if CONTROL else 17]:
    os.remove(f"{node}/data/{wide[0]}")
library.start(*library.all)
library.wait("librarian", "relay", *library.servers[17:])
time.sleep(15)

got = until(lambda: library.writer("get", "--long", "other-scan"), 10)
status, doctor = library.admin("status"), library.admin("doctor")
is_read = got.code == 0 and got.data == other
verdict(
    is_read or status.code == doctor.code == 4,
    "the other long document, or an outage from `status` and `doctor`",
    f"get --long exits with {got.code} [{got.err[:75]}]; status exits with {status.code} and doctor with {doctor.code}: "
    f"[{status.out.splitlines()[-1]}]",
)
