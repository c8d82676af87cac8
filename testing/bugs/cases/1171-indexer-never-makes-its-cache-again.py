"""The folder of a following indexer's cache is removed. No later document becomes searchable. With `control` the
folder stays."""

import glob
import shutil
import time

from harness.local import Up
from harness.programs import must, spawn
from harness.scene import CONTROL, NEW, no_scene, text_of, verdict, write

library = Up("--large-from", 0)
spawn([NEW, "--profile", "library/admin.toml", "--state", "state-indexer", "index", "--follow"], "indexer.log")


def is_found(word, seconds):
    must(library.writer("put", write(f"{len(word)}.txt", f"The {word} is forfeit.")))
    deadline = time.time() + seconds
    while not (found := library.reader("search", "--text", word).out) and time.time() < deadline:
        time.sleep(3)
    return bool(found)


if not is_found("deposit", 30):
    no_scene("the first index was not made")
for folder in [] if CONTROL else glob.glob("state-indexer/texts-*/") or no_scene("there is no cache"):
    shutil.rmtree(folder)
found = is_found("marmalade", 130)
verdict(
    found,
    "a new document is found within two minutes",
    "that" if found else "nothing. " + text_of("indexer.log").splitlines()[-1],
)
