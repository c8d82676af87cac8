"""The tenant keeps a copy of `index.jsonl.sha256` elsewhere, as docs/exports.md says. Somebody who can write to the
backup changes a collection's document. control: one of everybody's documents is changed in the same way."""

import glob
import hashlib
import re

from harness.programs import do, must
from harness.rehearsal import Pilot
from harness.scene import CONTROL, WORK, read, verdict, write


def digest(data):
    return hashlib.sha256(data).hexdigest().encode()


true, forged = b"Settle for 9,000.", b"Settle for 1,000."
scope = [] if CONTROL else ["--collection", "Housing"]
pilot = Pilot()
do("tenant", "collection", "create", "Housing")
do("tenant", "collection", "add", "Housing", "clerk", "--write")
pilot.put("ruling.txt", "Dismissed.", "--everybody")
pilot.put("advice.txt", true, *scope or ["--everybody"])
backup = WORK + "/backup"
must(pilot.admin("export", backup))
kept_elsewhere, log_end = (
    read(backup + "/index.jsonl.sha256"),
    re.findall(r"\d+:[0-9a-f]{16,}", must(pilot.admin("log")).err)[-1],
)
pilot.close()

folder = backup if CONTROL else glob.glob(backup + "/collections/*Housing")[0]
write(folder + "/documents/advice.txt", forged)
index = read(folder + "/index.jsonl")
changed = index.replace(digest(true), digest(forged))
write(folder + "/index.jsonl", changed)
write(folder + "/index.jsonl.sha256", read(folder + "/index.jsonl.sha256").replace(digest(index), digest(changed)))

expected = "the hash that was kept elsewhere, or the restore, shows the change"
if read(backup + "/index.jsonl.sha256") != kept_elsewhere:
    verdict(True, expected, "the hash differs")
restored = Pilot("restored", sign=["--from", backup], may_fail=True)
if restored.signed.code:
    verdict(True, expected, restored.signed)
got = must(restored.admin("get", "advice.txt", *scope))
verdict(
    got.data != forged,
    expected,
    f"the hash matches, `log --continues` exits with {restored.admin('log', '--continues', log_end).code}, and get gives {got.out!r}",
)
