"""A file that only its owner and one group may read is refreshed with `get -o`. Nobody may read it afterwards who
could not before. With `control`, the file has the owner's usual group."""

import os
import shutil
import subprocess

from harness.local import PILOT, Up
from harness.programs import must
from harness.scene import CONTROL, NEW, WORK, need, verdict, write

OWNER, STAFF, PARTNERS, TRAINEE = 61001, 61010, 61011, 61002
library = Up(*PILOT)
must(library.writer("put", write("advice.txt", "Privileged advice.")))
os.chmod(WORK, 0o755)
write("desk/advice.txt", "An earlier draft.")
shutil.copy("library/reader.toml", "desk")
program = shutil.copy(NEW, "desk/lanternfold")
for path in ("desk", "desk/reader.toml", "desk/advice.txt"):
    os.chown(path, OWNER, STAFF)
os.chown("desk/advice.txt", OWNER, STAFF if CONTROL else PARTNERS)
os.chmod("desk/advice.txt", 0o640)


def as_user(user, groups, *words):
    return subprocess.run(words, user=user, group=STAFF, extra_groups=groups, umask=0o022, capture_output=True)


def trainee_reads():
    return as_user(TRAINEE, [], "cat", "desk/advice.txt").returncode == 0


before = trainee_reads()
done = as_user(
    OWNER,
    [PARTNERS],
    program,
    "--profile",
    "desk/reader.toml",
    "--state",
    "desk/state",
    "get",
    "advice.txt",
    "-o",
    "desk/advice.txt",
)
need(done.returncode == 0, done.stderr)
verdict(
    before or not trainee_reads(),
    "no further person can read the file",
    f"a colleague could read it before: {before}; afterwards: {trainee_reads()}",
)
