"""An export is killed part of the way through, and its folder is then given to `put`, `import` and `sync`. A reader
who is no member must not get the collection's documents. The control lets the export finish."""

import glob
import os
import shutil
import signal
import time

from harness.local import Up
from harness.programs import end, spawn
from harness.scene import CONTROL, missed_the_moment, need, verdict, write

library = Up("--collections", "A")
for n in range(2000):
    write(f"briefs/advice-{n}.txt", f"Privileged advice number {n}.\n")
library.person("writer-A").must("put", "briefs", "--collection", "A")
library.writer.store("form.txt", "A public form.")
for _ in range(5):
    shutil.rmtree("backup", ignore_errors=True)
    export = spawn(library.admin.words("export", "backup"), "export.log")
    while export.poll() is None and (CONTROL or not glob.glob("backup/collections/*/documents/advice-*")):
        time.sleep(0.001)
    end(export, signal.SIGKILL)
    if CONTROL or not os.path.exists("backup/index.jsonl") and not os.path.exists("backup/history/log.jsonl"):
        break
else:
    missed_the_moment("the export always finished before it was killed")
need(glob.glob("backup/collections/*/documents/advice-*"), "the export had saved nothing of the collection")
for verb, *options in (("import", "--prefix", "by-import/"), ("sync", "--prefix", "by-sync/"), ("put",)):
    print(f"{verb}:", library.writer(verb, "backup", *options))
leaked = [name for name in library.names() if "advice-" in name]
verdict(not leaked, "a reader who is no member finds nothing of the collection", leaked[:3])
