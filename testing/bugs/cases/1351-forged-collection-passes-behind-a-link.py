"""The tenant keeps `index.jsonl.sha256` elsewhere, and puts it in its place before restoring, as docs/exports.md says.
A collection's document has been changed in the backup, with its own index and hash, and its folder is now a link to
another place in the backup. `put --details` must refuse it. With `control` the folder is no link.
With `edited` nothing is forged: the owner corrects the index, and both of its hashes, as the guide says."""

import glob
import hashlib
import os

from harness.programs import do, must
from harness.rehearsal import Pilot
from harness.scene import read, sys, verdict, write


def digest(data):
    return hashlib.sha256(data).hexdigest().encode()


true, forged, scope = b"Settle for 9,000.", b"Settle for 1,000.", ["--collection", "Housing"]
pilot = Pilot()
do("tenant", "collection", "create", "Housing")
do("tenant", "collection", "add", "Housing", "clerk", "--write")
pilot.put("advice.txt", true, *scope)
must(pilot.admin("export", "backup"))
folder = glob.glob("backup/collections/*Housing")[0]
index = folder + "/index.jsonl"
if "edited" in sys.argv:
    before, top = digest(read(index)), "backup/index.jsonl.sha256"
    write(index, read(index).replace(b'"name":"advice.txt"', b'"name":"counsel.txt"'))
    write(top, read(top).replace(before, digest(read(index))))
else:
    write(folder + "/documents/advice.txt", forged)
    write(index, read(index).replace(digest(true), digest(forged)))
write(index + ".sha256", digest(read(index)) + b"  index.jsonl\n")
if sys.argv[1:] == []:
    os.rename(folder, "backup/.kept")
    os.symlink("../.kept", folder)
put = pilot.writer("put", folder + "/documents", "--details", index, *scope)
if "edited" in sys.argv:
    verdict(put.code == 0, "the edited index is taken", put)
got = must(pilot.admin("get", "advice.txt", *scope))
verdict(got.data == true, "a refusal", f"{put}, and get gives {got.out!r}")
