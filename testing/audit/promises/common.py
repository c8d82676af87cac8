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

ROOT = Path(__file__).resolve().parents[3]
PROGRAM = os.path.abspath(os.environ.get("LANTERNFOLD", ROOT / "target/release/lanternfold"))
READER = os.path.abspath(os.environ.get("LANTERNFOLD_READER", ROOT / "web/reader/dist/node.js"))
PATIENCE, INF = 40, math.inf
SEALED = "sealed-"  # begins the names that are restored and purged, which have checks of their own
now, sleep = time.monotonic, time.sleep
LINES = []
note = lambda **line: LINES.append(line) or line


def sha(data):
    return hashlib.sha256(data).hexdigest()[:24]


def run(*words, **options):
    return subprocess.run([str(word) for word in words], capture_output=True, text=True, errors="replace", **options)


def together(acts):
    threads = [threading.Thread(target=act, daemon=True) for act in acts]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def ask(address, method, path, body=None, timeout=PATIENCE, headers={}):
    with contextlib.closing(http.client.HTTPConnection(address, timeout=timeout)) as connection:
        connection.request(method, path, body, headers)
        reply = connection.getresponse()
        return reply.status, reply.headers, reply.read()
