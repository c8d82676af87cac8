"""What the recorder's parts share: the programs, the clock and the record."""
import contextlib
import hashlib
import http.client
import math
import os
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[3]
PROGRAM = os.path.abspath(os.environ.get("LANTERNFOLD", ROOT / "target/release/lanternfold"))
READER = os.path.abspath(os.environ.get("LANTERNFOLD_READER", ROOT / "web/reader/dist/node.js"))
LONGEST_WAIT, PATIENCE, INF = 30, 40, math.inf
SEALED = "sealed-"  # begins the names that have checks of their own, such as those that are restored and purged
MEMBERS = "A"  # the collection of the clients. The record calls its documents "A:name"
now, sleep = time.monotonic, time.sleep
LINES: list[dict[str, Any]] = []


def note(**line: Any) -> dict[str, Any]:
    LINES.append(line)
    return line


def signers(librarians: int) -> int:
    """How many must be up for a write. If one of three sufficed, so would a thief who has its key."""
    return 2 if librarians >= 3 else 1


def sha(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:24]


def run(*words: Any, **options: Any) -> subprocess.CompletedProcess[str]:
    return subprocess.run([str(word) for word in words], capture_output=True, text=True, errors="replace", **options)


def together(acts: Iterable[Callable[[], object]]) -> None:
    threads = [threading.Thread(target=act, daemon=True) for act in acts]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def ask(address: str, method: str, path: str, body: bytes | None = None, timeout: float = PATIENCE, headers: dict[str, str] | None = None) -> tuple[int, Any, bytes]:
    with contextlib.closing(http.client.HTTPConnection(address, timeout=timeout)) as connection:
        connection.request(method, path, body, headers or {})
        reply = connection.getresponse()
        return reply.status, reply.headers, reply.read()
