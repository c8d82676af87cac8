"""A library has four long documents of 1 MB, and keeps no earlier versions. They are replaced and read, again and
again. Servers answer for a replaced version for 38 s. So from 50 s on their memory must be level. With `control` the
reads are plain ones of a short document."""

import os
import re
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from harness.clients import room
from harness.local import Apart
from harness.scene import CONTROL, missed_the_moment, text_of, verdict

WARMING, MEASURING, ALLOWED_MB = 50, 50, 12
library = Apart("--long-documents", "--restore-days", 0)
api = room(library.writer)
assert api("PUT", "short", b"short")[0] == 200


def memory():
    states = (text_of(f"/proc/{library.running[node].pid}/status") for node in library.servers)
    return statistics.median(int(re.search(r"RssAnon:\s*(\d+)", state)[1]) / 1000 for state in states)


def replace_and_read(number):
    body = os.urandom(1_000_000)
    assert api("PUT", f"long-{number}", body)[0] == 200
    assert api("GET", "short")[2] == b"short" if CONTROL else api("GET", f"long-{number}", long=4)[2] == body


def work_for(seconds):
    began, turns = time.time(), 0
    while time.time() - began < seconds:
        with ThreadPoolExecutor(4) as pool:
            turns += len(list(pool.map(replace_and_read, range(4))))
        time.sleep(max(0, began + turns / 2 - time.time()))
    return turns


work_for(WARMING)
warm, turns, last = memory(), work_for(MEASURING), memory()
if turns < 72:
    missed_the_moment("the machine is too slow")
verdict(
    last - warm <= ALLOWED_MB,
    f"a server grows by at most {ALLOWED_MB} MB in {turns} more replacements",
    f"{last - warm:.0f} MB",
)
