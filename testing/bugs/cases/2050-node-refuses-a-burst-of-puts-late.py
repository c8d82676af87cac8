"""Seven servers are down. A Node program puts many small documents at once. Each must be refused within 5 s.
With `control` it puts 10."""

import time

from harness.clients import talk_to_node
from harness.local import Apart
from harness.scene import CONTROL, need, verdict

COUNT = 10 if CONTROL else 200
WRITER = """
const note = new Uint8Array((await import("node:crypto")).randomBytes(16000));
for await (const count of lines) {
  const began = performance.now();
  const puts = Array.from({ length: count }, (_, at) => reader.put(`note-${at}`, note).then(() => "stored", ({ kind }) => kind));
  const outcomes = new Set(await Promise.all(puts));
  console.log([...outcomes].join(), ((performance.now() - began) / 1000).toFixed(1));
}
"""
library = Apart("--documents", 5, "--slot-bytes", 16384, "--librarians", 3)
ask = talk_to_node(library.writer, WRITER)
need(ask(1).startswith("stored"), "no put")
library.kill(*library.servers[:7])
time.sleep(3)
times = [float(ask(COUNT).split()[1]) for _ in range(3)]
verdict(max(times) <= 5, "refusals within 5 s", times)
