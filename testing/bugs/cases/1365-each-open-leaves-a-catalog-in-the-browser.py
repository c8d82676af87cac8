"""A caseworker starts `lanternfold open` on three days, with one browser. The catalogs of rooms that have ended must
not pile up there. With `control` she visits one room three times."""

import glob
import json
import os
import time

from harness.browser import in_page
from harness.local import Up
from harness.programs import end, must, spawn
from harness.scene import CONTROL, NEW, no_scene, read, text_of, verdict, write

library = Up()
rows = [{"name": f"ruling-{number}.txt", "text": "Affirmed.", "title": os.urandom(100).hex()} for number in range(4000)]
must(library.writer("import", write("rulings.jsonl", "".join(json.dumps(row) + "\n" for row in rows))))
for day in range(3):
    if day == 0 or not CONTROL:
        opened = spawn(
            [NEW, "--profile", "library/reader.toml", "--state", "state", "open", "--no-browser"], write("room.log", "")
        )
        while b"http" not in read("room.log"):
            time.sleep(0.1) if opened.poll() is None else no_scene(read("room.log"))
        write("library/page.url", next(word for word in read("room.log").split() if word.startswith(b"http")))
    in_page(text_of("library/page.url"), "await sleep(2000); console.log(1);")
    if not CONTROL:
        end(opened)

sizes = {}
for path in filter(os.path.isfile, glob.glob("device/Default/IndexedDB/*/**", recursive=True)):
    origin = path.split("/")[3].split(".indexeddb")[0]
    sizes[origin] = sizes.get(origin, 0) + os.path.getsize(path)
verdict(sum(size > 400_000 for size in sizes.values()) <= 1, "at most one copy of the catalog in the browser", sizes)
