"""A program that reads through the Node package is paused for 6 s, as by Ctrl-Z or a frozen virtual machine. Every
node is up. After it resumes, a new read must end within 3 s. The pause does harm only if it falls into one step of a
read, about a quarter of a busy reader's time, so it is repeated up to 20 times, at moments when the program is
computing. With `control` the program is left running for those 6 s."""

import glob
import os
import random
import signal
import time

from harness.clients import talk_to_node
from harness.local import Up
from harness.programs import must
from harness.scene import CONTROL, need, text_of, verdict

PAUSE, LIMIT, TRIES = 6, 3, 20
READER = """
const read = () => reader.get("doc-000001").then(({ outcome }) => outcome, ({ message }) => message);
await read();
for (const _ of [1, 2]) (async () => { for (;;) await read(); })();
for await (const _ of lines) console.log(await read());
"""


def stop_while_computing(process):
    """Falls back on any moment where /proc does not tell."""
    for _ in range(200):
        process.send_signal(signal.SIGCONT)
        time.sleep(random.uniform(0.01, 0.08))
        process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED)
        try:
            rows = [row.split() for row in text_of(f"/proc/{process.pid}/maps").splitlines()]
            compiled = [
                [int(edge, 16) for edge in row[0].split("-")] for row in rows if "x" in row[1] and len(row) == 5
            ]
            states = [text_of(file).split() for file in glob.glob(f"/proc/{process.pid}/task/*/syscall")]
        except OSError:
            return
        if any(state[0] == "-1" and low <= int(state[-1], 16) < high for state in states for low, high in compiled):
            return


library, longest = Up("--documents", 20, "--slot-bytes", 16384), 0
ask = talk_to_node(library.reader, READER)
need(ask() == "found", "the first read failed")
for _ in range(5 if CONTROL else TRIES):
    time.sleep(1)
    if not CONTROL:
        stop_while_computing(ask.process)
    time.sleep(PAUSE)
    ask.process.send_signal(signal.SIGCONT)
    began, outcome = time.time(), ask()
    if (longest := max(longest, time.time() - began)) > LIMIT:
        must(library.reader("get", "doc-000001"))
        break
verdict(longest <= LIMIT, f"a new read ends within {LIMIT} s of the resuming", f"{longest:.1f} s ({outcome})")
