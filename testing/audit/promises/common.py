"""What the recorder's parts share: the programs, the clock and the record."""
import contextlib
import hashlib
import http.client
import math
import os
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[3]
PROGRAM = os.path.abspath(os.environ.get("LANTERNFOLD", ROOT / "target/release/lanternfold"))
READER = os.path.abspath(os.environ.get("LANTERNFOLD_READER", ROOT / "web/reader/dist/node.js"))
PATIENCE, INF = 40, math.inf
SEALED = "sealed-"  # begins the names that are restored and purged, which have checks of their own
MEMBERS = "A"  # the collection of the clients. The record calls its documents "A:name"
now, sleep = time.monotonic, time.sleep
LINES: list[dict[str, Any]] = []


def note(**line: Any) -> dict[str, Any]:
    LINES.append(line)
    return line


def sha(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:24]


def run(*words: Any, **options: Any) -> subprocess.CompletedProcess[str]:
    return subprocess.run([str(word) for word in words], capture_output=True, text=True, errors="replace", **options)


def together(acts):
    threads = [threading.Thread(target=act, daemon=True) for act in acts]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def ask(address: str, method: str, path: str, body: bytes | None = None, timeout: float = PATIENCE) -> tuple[int, Any, bytes]:
    with contextlib.closing(http.client.HTTPConnection(address, timeout=timeout)) as connection:
        connection.request(method, path, body)
        reply = connection.getresponse()
        return reply.status, reply.headers, reply.read()
