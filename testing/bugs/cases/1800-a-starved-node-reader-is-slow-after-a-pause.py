"""A Node program of a large library gets a twentieth of a processor, as on a busy machine. It is paused for 6 s while 16 reads
wait, each with a look-up. They must end within as long again. With `control` it is paused too, but not starved."""

import signal
import time

from harness.clients import talk_to_node
from harness.lines import in_background
from harness.local import Up
from harness.scene import CONTROL, need, verdict

PAUSE = 6
READER = """
const read = async (name) => (await reader.get(name, { hint: (await reader.locate([name]))[0] })).outcome;
await reader.follow();
for await (const count of lines) {
  const reads = Array.from({ length: Number(count) }, () => read("doc-000001").catch(({ message }) => message));
  console.log([...new Set(await Promise.all(reads))].join());
}
"""


def pause_and_starve(process):
    time.sleep(0.1)
    process.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE)
    process.send_signal(signal.SIGCONT)
    while not CONTROL:
        time.sleep(0.005)
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.095)
        process.send_signal(signal.SIGCONT)


library = Up("--documents", 20, "--slot-bytes", 16384, "--large-from", 0)
node = talk_to_node(library.reader, READER)
need(node(4) == "found", "the first reads failed")
in_background(pause_and_starve, node.process)
began, outcome = time.monotonic(), node(16)
late = time.monotonic() - began - PAUSE
verdict(
    outcome == "found" and late < PAUSE,
    f"all are found within {PAUSE} s of the resuming",
    f"{outcome}, after {late:.1f} s",
)
