"""A room and a Python client have searched Housing. Then 10,500 documents are imported, one ruling is deleted, and a
cover sheet is stored both in Housing and for everybody. Both search again, for a new document and for the deleted
one. With `control` the two cover sheets have different names."""

import json
import subprocess
import time

from harness.clients import room
from harness.local import Up
from harness.programs import Person, must, spawn
from harness.scene import CONTROL, PYTHON, need, verdict, write

library = Up("--collections", "Housing")
member = Person("library/writer-Housing.toml", "state-member")
must(member("put", write("zeller.txt", "Dismissed."), "--collection", "Housing"))

api = room(member.on("room"))
python = spawn(
    [
        PYTHON,
        "-c",
        """
import sys, lanternfold
housing = lanternfold.Client("library/writer-Housing.toml", "state-python").collection("Housing")
for words in sys.stdin:
    print([hit.name for hit in housing.search(words).documents if not hit.near], flush=True)
""",
    ],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    text=True,
    bufsize=1,
)


def search(words):
    print(words, file=python.stdin)
    by_python = python.stdout.readline().strip() or f"Python ended with {python.wait()}"
    try:
        api("POST", None, route="refresh")
        page = json.loads(api("GET", None, route="search", q=words, collection="Housing")[2])
        return by_python, str([hit["name"] for hit in page["documents"] if not hit["near"]])
    except OSError as error:
        time.sleep(1)
        return by_python, f"{error}, and the room's exit is {api.process.poll()}"


need(search("zeller") == ("['zeller.txt']",) * 2, "the first search failed")
names = [f"matter-{number:05}.txt" for number in range(10_499)] + ["yates.txt"]
write("rulings.jsonl", "".join(json.dumps({"name": name, "text": "Affirmed."}) + "\n" for name in names))
must(member("import", "rulings.jsonl", "--collection", "Housing"))
must(member("put", write("cover.txt", "Housing's"), "--collection", "Housing"))
must(member("put", write("cover-2.txt" if CONTROL else "cover.txt", "everybody's"), "--everybody"))
must(member("rm", "zeller.txt", "--collection", "Housing"))

added, deleted = search("yates"), search("zeller")
verdict(
    added == ("['yates.txt']",) * 2 and deleted == ("[]",) * 2,
    "Python and the room find yates.txt, and not zeller.txt",
    f"yates {added}, zeller {deleted}",
)
