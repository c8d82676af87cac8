"""`up --from backup` is killed while it codes the export. `up` with the same --dir ("An old one resumes as it was
made") then says "ready", of an empty library. It must finish the restore, or refuse. With `control` the first `up`
is killed once it is ready."""

import os
import signal
import time

from harness.local import Up
from harness.programs import end, must, spawn
from harness.scene import CONTROL, NEW, PORT, no_scene, read, verdict, write

old = Up(home="old")
for n in range(100):
    write(f"cases/{n}.bin", os.urandom(200_000))
write("cases/ruling.txt", "Affirmed.")
must(old.writer("put", "cases"))
must(old.admin("export", "backup"))
old.close()

first = spawn([NEW, "up", "--dir", "new", "--port", str(PORT), "--from", "backup"], "first.log")
while not (b"ready:" in read("first.log") if CONTROL else os.path.exists("new/admin.toml")):
    time.sleep(0.002) if first.poll() is None else no_scene(read("first.log"))
end(first, signal.SIGKILL)
if os.path.exists("new/library.toml") != CONTROL:
    no_scene("it was not killed in time")
time.sleep(6)
new = Up(may_fail=True, home="new")
if not new.is_ready:
    verdict(True, "the ruling, or a refusal", new.said) if "--from" in new.said else no_scene(new.said)
got = new.reader("get", "ruling.txt")
verdict(got.out == "Affirmed.", "the ruling, or a refusal", f"{new.said[:15]}, and then {got}")
