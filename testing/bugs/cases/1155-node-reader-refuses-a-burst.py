"""A program asks the Node package for 600 documents at once. Every node is up, and nobody else reads. The command's
reader first shows that the library serves as many, at once, with none refused. With `control` the Node program asks
for them 8 at a time."""

from concurrent.futures import ThreadPoolExecutor

from harness.clients import in_node, room
from harness.local import Up
from harness.programs import end
from harness.scene import CONTROL, need, verdict

COUNT, LIMIT = 600, 30
READER = """
await reader.get("doc-000001");
let [left, longest, outcomes] = [Number(words[0]), 0, {}];
await Promise.all(Array.from({ length: Number(words[1]) }, async () => {
  while (left-- > 0) {
    const began = performance.now();
    const outcome = await reader.get("doc-000001").then(({ outcome }) => outcome, ({ kind }) => kind);
    outcomes[outcome] = (outcomes[outcome] ?? 0) + 1;
    longest = Math.max(longest, (performance.now() - began) / 1000);
  }
}));
console.log(JSON.stringify([outcomes, longest]));
"""
library = Up("--documents", 20, "--slot-bytes", 16384, "--relays", 2)
api = room(library.reader)
need(api("GET", "doc-000001")[0] == 200, "the first read failed")
with ThreadPoolExecutor(COUNT) as pool:
    codes = list(pool.map(lambda _: api("GET", "doc-000001")[0], range(COUNT)))
need(codes.count(200) == COUNT, "the library itself is too slow for this burst")
end(api.process)
outcomes, longest = in_node(library.reader, READER, COUNT, 8 if CONTROL else COUNT)
verdict(
    outcomes == {"found": COUNT} and longest <= LIMIT,
    f"{COUNT} found, each within {LIMIT} s",
    f"{outcomes}, the slowest after {longest:.1f} s",
)
