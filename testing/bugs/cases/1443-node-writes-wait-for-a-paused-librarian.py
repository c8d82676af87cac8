"""A Node program puts documents of 200 KB, 16 at a time, at 20 Mbit/s. The one of three librarians to which it writes is paused meanwhile.
Every put must be stored by another, within 30 s. With `control` nobody is paused."""

import json
import os
import re
import signal
import sys

from harness.clients import talk_to_node
from harness.lines import SLOW_GROUP, slow_calls
from harness.local import Apart
from harness.programs import run
from harness.scene import CONTROL, need, verdict, wait_for

COUNT, LIMIT, AT_ONCE = 64, 30, next((int(word) for word in sys.argv[1:] if word.isdigit()), 16)
WRITER = f"""
const {{ randomBytes }} = await import("node:crypto");
const put = (name) => reader.put(name, new Uint8Array(randomBytes(200_000))).then(() => "stored", ({{ message }}) => message);
await lines.next();
for (let tries = 20; tries-- && (await put("first")) != "stored"; );
for (let more = 4; more--; ) await put("first");
console.log(await put("first"));
await lines.next();
let [outcomes, times, next] = [{{}}, [], 0];
const all = Promise.all(Array.from({{ length: {AT_ONCE} }}, async () => {{
  while (next < {COUNT}) {{
    const began = performance.now();
    const outcome = await put(`scan-${{next++}}`);
    outcomes[outcome] = (outcomes[outcome] ?? 0) + 1;
    times.push(Math.round((performance.now() - began) / 1000));
  }}
}}));
console.log("begun");
await lines.next();
await Promise.race([all, new Promise((resolve) => setTimeout(resolve, 90_000))]);
console.log(JSON.stringify([outcomes, times]));
"""
library = Apart("--librarians", 3)
slow_calls(20000, 200_000)
os.setgid(SLOW_GROUP)
ask = talk_to_node(library.writer, WRITER)
need((said := ask()) == "stored", said)


def sent_to(node):
    port = re.findall(r":(\d+)", library.nodes[node]["front"])[-1]
    return sum(map(int, re.findall(r"bytes_sent:(\d+)", run("-ti", f"dport = :{port}", program="ss").out)))


chosen = max(library.librarians, key=sent_to)
before = sent_to(chosen)
ask()
need(wait_for(lambda: sent_to(chosen) > before + 500_000, 30, 0.01), "nothing was sent")
if not CONTROL:
    library.send(signal.SIGSTOP, chosen)
outcomes, times = json.loads(ask())
verdict(
    outcomes == {"stored": COUNT} and max(times) <= LIMIT,
    f"{COUNT} stored within {LIMIT} s",
    f"{outcomes} at {sorted(set(times))} s; {COUNT - len(times)} still waited after 90 s",
)
