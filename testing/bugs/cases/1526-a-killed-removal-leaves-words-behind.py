"""The terminal of `tenant collection remove` is closed (SIGHUP) while it seals the index afresh. `tenant publish` finishes
the removal. control: the command gets SIGINT instead."""

import hashlib
import os
import signal

from harness.clients import store
from harness.programs import do, must, spawn
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, NEW, WORK, missed_the_moment, verdict, wait_for

os.mkdir("tmp")
os.environ["TMPDIR"] = f"{WORK}/tmp"
library = Rehearsal(10)
library.issue("ada")
for words in ("create Housing,Family", "add Housing,Family clerk --write", "add Housing ada"):
    do("tenant", "collection", *words.split())
texts = {f"brief-{n}": f"Child {n} lives at the refuge in Larchmont." for n in range(1500)}
store(library.writer, [{"name": name, "text": text} for name, text in texts.items()], "--collection", "Family")
must(library.issue("indexer", "indexer")("index"))
names = {hashlib.sha256(text.encode()).hexdigest(): name for name, text in texts.items()}


def left():
    return [f"{at}/{file}" for at, _, files in os.walk("tmp") for file in files if file in names]


command = spawn([NEW, "tenant", "collection", "remove", "Housing", "ada"], "remove.log")
if not wait_for(left, 30, 0.005):
    missed_the_moment("no cache was seen")
command.send_signal(signal.SIGINT if CONTROL else signal.SIGHUP)
command.wait()
do("tenant", "publish")
verdict(not left(), "no document's words stay in the temporary folder", f"those of {len(left())}")
