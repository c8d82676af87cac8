"""One task of a Node program calls `settle(undefined)`, as after a put that failed. Another task's sound `settle`
beside it then returns at once. A reader that starts after that acknowledgment gets the earlier version. With
`control` there is no such call."""

import json

from harness.clients import in_node, room
from harness.local import Up
from harness.programs import Person, must
from harness.scene import CONTROL, verdict, write

library = Up()
must(library.writer("put", write("order.txt", "version 0")))
api = room(Person("library/reader.toml", "state-room"))
api("GET", "order.txt")
stale = in_node(
    library.person("writer"),
    f"""
const stale = [];
for (let round = 1; round <= 12; round++) {{
  await new Promise((done) => setTimeout(done, 1100));
  const {{ snapshot }} = await reader.put("order.txt", new TextEncoder().encode(`version ${{round}}`), {{ provisional: true }});
  if ({json.dumps(not CONTROL)}) (async () => reader.settle(undefined))().catch(() => {{}});
  if (await reader.settle(snapshot).catch(() => "failed")) continue;
  const held = await (await fetch("{api.address}document?name=order.txt")).text();
  if (held === `version ${{round - 1}}`) stale.push(round);
}}
console.log(JSON.stringify(stale));""",
)
verdict(not stale, "every read after a settle sees the write", f"the earlier version in {len(stale)} of 12 rounds")
