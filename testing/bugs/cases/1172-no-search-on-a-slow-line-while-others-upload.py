"""A large library's index is switched every 3 s while anybody uploads, and on a line of 2 Mbit/s a search
must outlast several switches. The control has the same line and no uploads."""

import threading
import time

from harness.clients import names, search, store
from harness.lines import Line
from harness.local import Apart
from harness.scene import CONTROL, conclude, no_scene, text_of, write

library = Apart("--large-from", 0, begin=False)
Line.before(library.nodes["relay-00"]).bytes_a_second = 250_000
library.begin()


def upload():
    for n in range(1000):
        write("note.txt", f"Note number {n}.")
        library.writer("put", "note.txt", "--name", f"note-{n}.txt")
        if is_over.wait(1):
            return


store(library.writer, [{"name": "ruling.txt", "title": "Moreau v. Tilden"}])
library.admin.must("index")
library.follow()
began = time.time()
if names(search(library.reader, "moreau")) != ["ruling.txt"]:
    no_scene("the search failed in a quiet library")
print(f"in a quiet library the search took {time.time() - began:.1f} s")

is_over = threading.Event()
uploader = threading.Thread(target=upload, daemon=True)
if not CONTROL:
    uploader.start()
time.sleep(8)
failed = 0
for _ in range(4):
    print("search:", done := library.reader("search", "moreau"))
    failed += done.out != "ruling.txt\n"
code = library.reader("get", "ruling.txt")[0]
is_over.set()
if not CONTROL:
    uploader.join()
print("get: exit", code, "; switches of the index:", text_of("indexer.log").count('"indexed"'))
if code != 0:
    no_scene("not even a retrieval worked")
conclude(failed, f"Expected 4 searches by name to find ruling.txt, with all servers up; got {failed} that failed.")
