"""Every node is up. The local API, on a line of 250 kbit/s, is asked for 40 documents at once. None may be refused as an outage.
With `control` it is asked for one at a time."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness.clients import room
from harness.lines import SLOW_GROUP, slow_calls
from harness.local import Up
from harness.scene import CONTROL, need, verdict

COUNT = 40
library = Up("--documents", COUNT, "--slot-bytes", 16384)
slow_calls(250)
api = room(library.reader, group=SLOW_GROUP)
need(api("GET", "doc-000001")[0] == 200, "the first read failed")
with ThreadPoolExecutor(1 if CONTROL else COUNT) as pool:
    replies = list(pool.map(lambda _: api("GET", "doc-000001"), range(COUNT)))
outages = [body for status, _, body in replies if status != 200 and b"available" in body]
verdict(not outages, "no read is told of an outage", f"{dict(Counter(reply[0] for reply in replies))}. {outages[:1]}")
