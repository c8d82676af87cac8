"""Disks and register go back to a backup. The librarian that committed a correction runs on, and the other is
restarted. The documents say that old copies are served only if no relay or librarian ran on. Reads are refused at
first, but an upload from a new device is acknowledged, and then new devices get the replaced version. With the argument
`relay` there is one librarian, and the relay runs on. control: nobody uploads."""

import glob
import shutil
import time

from harness.local import Apart
from harness.scene import CONTROL, need, put_back, sys, verdict, write

BY_RELAY = "relay" in sys.argv
library = Apart("--librarians", 1 if BY_RELAY else 2)
library.writer.store("ruling", "old")
library.stop(*library.nodes)
shutil.copytree("library/data", "backup")
library.start(*library.nodes)
library.writer.store("ruling", "corrected")
need(library.reader.must("get", "ruling").out == "corrected", "the correction cannot be read")
time.sleep(2)
running_on = library.relays if BY_RELAY else ["librarian-00"]
restarted = [node for node in library.nodes if node not in running_on]
library.stop(*restarted)
for node in library.servers:
    put_back(f"backup/{node}", library.data(node))
need(registers := glob.glob("*/**/register*", root_dir="backup", recursive=True), "the register was not found")
for file in registers:
    shutil.copy(f"backup/{file}", f"library/data/{file}")
library.start(*restarted)
time.sleep(3)
if not CONTROL:
    print("put:", library.writer.on("new-writer")("put", write("note", "A note."), patience=10))
time.sleep(3)
got = library.reader.on("new-reader")("get", "ruling")
need(all(library.running[node].poll() is None for node in running_on), "the node that was to run on has ended")
verdict(got.out != "old", f"'corrected' or an error, since {running_on[0]} ran on", got)
