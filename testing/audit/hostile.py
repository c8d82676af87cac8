"""Scenarios with servers that answer wrongly, and with a burst of load."""
import contextlib
import json
import os
import random
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from time import sleep

from check import LEFT_OUT
from faults import loaded, shuffled
from library import Library
from record import PROGRAM, Room, now


def falsify(node):
    """Makes a running server skip the masking of its sums, so that every answer is wrong and it cannot tell.

    Damage to its shard would not do: the server finds that by itself, well within the 30 s that relays have."""
    symbols = subprocess.run(["nm", "-C", PROGRAM], capture_output=True, text=True).stdout
    (offset,) = re.findall(r"^(\w+) [tT] .*::add_keystream$", symbols, re.M)
    process = Path(f"/proc/{node['process'].pid}")
    base = (process / "maps").read_text().split("-")[0]
    with open(process / "mem", "r+b", buffering=0) as memory:
        os.pwrite(memory.fileno(), b"\xc3", int(base, 16) + int(offset, 16))  # x86's `ret`


def liars(record, folder):
    """One server answers wrongly, and later two more. Three is as many as a reader without a relay corrects."""
    with loaded(record, folder, options=["--relays", "2"]) as (library, _):
        order, named = shuffled(), set()
        for servers in order[:1], order[1:3]:
            with library.fault("lie", {"servers": servers}) as nodes:
                for node in nodes:
                    falsify(node)
            until = now() + LEFT_OUT + 6
            while now() < until:
                sleep(2)
                nodes = json.loads(library.watcher.run("status", "--json").stdout)["nodes"]
                named |= {node["index"] for node in nodes if node["state"] == "lying"}
        record.claim("`status` names the liars, and no other server", named == set(order[:3]), (named, order[:3]))


def burst(record, folder):
    """Twice the capacity for 2 s, three times. The nodes have one processor, which is what sets the capacity."""
    library = Library(record, folder)
    rooms = [Room(f"room-{i}", library.profile, folder) for i in range(3)]
    record.call(rooms[0], "put", "first", b"first")
    processor = {random.choice(list(os.sched_getaffinity(0)))}
    for node in library.nodes.values():
        for thread in os.listdir(f"/proc/{node['process'].pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), processor)

    def read(i):
        return record.call(rooms[i % 3], "get", f"doc-{i % 300:06}")

    def keep_reading(i, until):
        count = 0
        while now() < until:
            count += read(i)["outcome"] == "ok"
        return count

    figures = {}
    with ThreadPoolExecutor(2000) as pool:
        for turn in range(3):
            began = now()
            capacity = sum(pool.map(keep_reading, range(32), [began + 4] * 32)) / (now() - began)
            sleep(2)
            began, reads = now(), []
            for i in range(int(4 * capacity)):
                sleep(max(0, began + i / (2 * capacity) - now()))
                reads.append(pool.submit(read, i))
            served = sum(one.result()["outcome"] == "ok" for one in reads) / (now() - began)
            figures[f"burst {turn}"] = f"capacity {capacity:.0f}/s; {len(reads)} offered, and served at {served:.0f}/s"
            sleep(3)
    record.add(figures=figures)
