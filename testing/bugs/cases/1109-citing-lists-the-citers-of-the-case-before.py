"""A name gets another case. `--citing` then lists the documents that cite the earlier case as matches, even once the
following indexer has caught up. That lasts until the main part is rebuilt, half an hour later. Small slots only make
an index of over 256 blocks quick to build. The control stores the other case under a new name."""

import json
import random
import time

from harness.clients import names, search, store
from harness.local import Up
from harness.scene import CONTROL, conclude, no_scene, wait_for, write

NAME = "other.txt" if CONTROL else "ruling.txt"
library = Up("--large-from", "0", "--slot-bytes", "12288")
draw = random.Random(1)


def filler():
    return " ".join("".join(draw.choices("bcdfghjkmnpqrtvwxz", k=8)) for _ in range(90))


OHIO = "Supreme Court of Ohio"
store(
    library.writer,
    [{"name": f"filler-{n}.txt", "text": filler()} for n in range(1200)]
    + [
        {
            "name": "ruling.txt",
            "title": "Moreau v. Tilden",
            "citations": ["12 Ohio St. 3d 345"],
            "court": OHIO,
            "date": "1984",
        }
    ]
    + [{"name": "brief.txt", "text": "The notice was void. See Moreau v. Tilden, 12 Ohio St. 3d 345 (1984)."}],
)
library.follow()
if not wait_for(lambda: names(search(library.reader, "--citing", "ruling.txt")) == ["brief.txt"], 90, pause=2):
    no_scene("the brief was not found as a citer")

write("new.txt", "Quill is acquitted.")
write(
    "list.csv", f"name,file,title,citations,court,date\n{NAME},new.txt,State v. Quill,77 Ohio St. 3d 901,{OHIO},1996\n"
)
library.writer.must("put", "new.txt", "--details", "list.csv")
if not wait_for(lambda: names(search(library.reader, "--text", "acquitted")) == [NAME], 60, pause=2):
    no_scene("the indexer did not catch up")
time.sleep(15)

page = search(library.reader, "--citing", NAME)
print("the document:", json.dumps(search(library.reader, NAME)["documents"][0]))
print("--citing:", json.dumps(page))
print("the command:", library.reader("search", "--citing", NAME))
wrong = [hit["name"] for hit in page["documents"] if not hit["near"]]
conclude(
    wrong, f"Expected nothing to cite State v. Quill; got {wrong or 'that'}, with unsearched={page['unsearched']}."
)
