"""One of three librarians is paused: the one to which a Node program writes. It then puts 100 notes at once. All
must be stored within 40 s. With `control` it puts one."""

import json
import re
import signal

from harness.clients import talk_to_node
from harness.local import Apart
from harness.programs import run
from harness.scene import CONTROL, need, verdict

COUNT, LIMIT = 1 if CONTROL else 100, 40
WRITER = f"""
const {{ randomBytes }} = await import("node:crypto");
const put = (name) => reader.put(name, new Uint8Array(randomBytes(name == 'first' ? 200_000 : 100))).then(() => "stored", ({{ message }}) => message);
await lines.next();
for (let tries = 20; tries-- && (await put("first")) != "stored"; );
for (let more = 4; more--; ) await put("first");
console.log(await put("first"));
await lines.next();
const [began, outcomes, times] = [performance.now(), {{}}, []];
const all = Promise.all(Array.from({{ length: {COUNT} }}, async (_, at) => {{
  const outcome = await put(`scan-${{at}}`);
  outcomes[outcome] = (outcomes[outcome] ?? 0) + 1;
  times.push(Math.round((performance.now() - began) / 1000));
}}));
await Promise.race([all, new Promise((resolve) => setTimeout(resolve, 90_000))]);
console.log(JSON.stringify([outcomes, times]));
"""
library = Apart("--librarians", 3)
ask = talk_to_node(library.writer, WRITER)
need((said := ask()) == "stored", said)


def sent_to(node):
    port = re.findall(r":(\d+)", library.nodes[node]["front"])[-1]
    return sum(map(int, re.findall(r"bytes_sent:(\d+)", run("-ti", f"dport = :{port}", program="ss").out)))


library.send(signal.SIGSTOP, max(library.librarians, key=sent_to))
outcomes, times = json.loads(ask())
verdict(
    outcomes == {"stored": COUNT} and max(times) <= LIMIT,
    f"{COUNT} stored within {LIMIT} s",
    f"{outcomes} at {sorted(set(times))} s; {COUNT - len(times)} still waited after 90 s",
)
