"""A Node program gets a twentieth of a processor, as on a busy machine. It makes one long retrieval, and beside that one
plain read after another. None of those may take 30 s. With `control` it makes no long one."""

import os
import signal
import time

from harness.clients import talk_to_node
from harness.lines import in_background
from harness.local import Up
from harness.scene import CONTROL, verdict

LIMIT = 30
READER = """
await reader.get("doc-000001");
await lines.next();
console.log("ready");
let [isOver, longest] = [false, 0];
const slots = Number((await lines.next()).value);
void reader.get("doc-000001", { slots }).catch(({ message }) => console.error(message)).then(() => (isOver = true));
while (!isOver && longest < 30) {
  const began = performance.now();
  await Promise.race([reader.get("doc-000001").catch(() => {}), new Promise((late) => setTimeout(late, 31_000))]);
  longest = Math.max(longest, (performance.now() - began) / 1000);
}
console.log(longest);
"""


def starve(process):
    while True:
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.095)
        process.send_signal(signal.SIGCONT)
        time.sleep(0.005)


library = Up("--documents", 20, "--slot-bytes", 16384, "--long-documents")
library.writer.store("exhibit", os.urandom(300 * 16384))
node = talk_to_node(library.reader, READER)
node()
in_background(starve, node.process)
longest = float(node(1 if CONTROL else 1024))
verdict(longest < LIMIT, f"every plain read ends within {LIMIT} s", f"the longest wait was {longest:.0f} s")
