"""One of 40 servers answers wrongly. `get --direct` corrects and names it for up to 16 slots, and fails every time
for 64."""

import os
import shutil
import struct

from harness.local import Apart
from harness.programs import must, run
from harness.scene import CONTROL, NEW, WORK, need, verdict


def make_a_liar():
    """A copy of the program that leaves its sums unmasked, so that each is wrong. For x86-64."""
    symbols = must(run("-C", NEW, program="nm")).out
    (address,) = (int(line.split()[0], 16) for line in symbols.splitlines() if line.endswith("::add_keystream"))
    with open(shutil.copy(NEW, f"{WORK}/liar"), "r+b") as file:
        header = file.read(4096)
        (table,), (size, count) = struct.unpack_from("<Q", header, 32), struct.unpack_from("<HH", header, 54)
        segments = (struct.unpack_from("<IIQQQQ", header, table + size * at) for at in range(count))
        file.seek(
            next(
                offset + address - at
                for kind, _, offset, at, _, length in segments
                if kind == 1 and at <= address < at + length
            )
        )
        file.write(b"\xc3")  # the function returns at once
    return file.name


library, body = Apart("--long-documents"), os.urandom(5_000_000)
library.writer.store("record", body)
library.writer.store("order", "The stay is lifted.")
if not CONTROL:
    library.kill("server-00")
    library.program = make_a_liar()
    library.start("server-00")
    library.wait("server-00")
done = must(library.reader("get", "--direct", "order", "--long=16"))
need(("corrected" in done.err) != CONTROL, done)
failures = [
    done.code for _ in range(5) if (done := library.reader("get", "--direct", "record", "--long=64")).data != body
]
verdict(not failures, "one wrong answer among 40 is corrected in 5 reads of 64 slots", f"the exit codes {failures}")
