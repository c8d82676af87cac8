"""A long document (1 MB) is lost on 17 disks. Its owner uploads the file again, which is acknowledged, and stores
nothing. With `control` the second upload differs in its last byte."""

import os
import time

from harness.local import Apart
from harness.scene import CONTROL, conclude, no_scene, wait_for, write

library = Apart("--long-documents")
ruling = os.urandom(1_000_000)
before = library.files("server-00", "volume-")
library.writer.must("put", write("ruling.bin", ruling))
time.sleep(1)


def size(file):
    return os.path.getsize(f"{library.data('server-00')}/{file}")


row = [file for file in library.files("server-00", "volume-") - before if size(file) > 100_000]
if len(row) != 1:
    no_scene(f"expected one piece of a wide row, and found {row}")

hit = library.servers[:17]
library.kill(*hit)
for server in hit:
    os.remove(f"{library.data(server)}/{row[0]}")
library.start(*hit)
time.sleep(8)
print("the row is on 23 disks. get:", library.reader("get", "--long=4", "ruling.bin"))

if CONTROL:
    ruling = ruling[:-1] + bytes([ruling[-1] ^ 1])
code, _, errors = library.writer("put", write("ruling.bin", ruling))
print("the second put exits with", code, errors)
if code != 0:
    conclude(False, f"expected a stored upload or a refusal; got a refusal, exit {code}")


def get():
    return library.reader("get", "--long=4", "ruling.bin")


if wait_for(lambda: get().data == ruling, 15, 1):
    conclude(False, "expected the acknowledged upload to be readable; it is")
holders = sum(row[0] in library.files(server) for server in library.servers)
print("get:", get())
code, output, errors = library.admin("give-up", "--yes")
print("give-up --yes:", code, output.decode().strip(), errors)
code, _, errors = get()
conclude(
    True,
    f"expected an acknowledged upload to be on 34 servers and readable; got {holders} servers, no read in 15 s, and after give-up exit {code}: {errors}",
)
