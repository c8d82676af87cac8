"""Another program saves a file of 100 MB anew while `put` reads it. What is stored must be one of the two versions.
The save is an ordinary `open(..., "wb")` and a write, as by `cp`. No process is paused. A refusal passes. With the
argument `in-place` the file is not emptied first, and with `import` or `sync` that command is used. With `control`
the file is saved just before the command."""

import os

from harness.local import Up
from harness.programs import open_files, spawn
from harness.scene import CONTROL, NEW, read, sys, text_of, verdict, write

SIZE = 100 << 20
verb = next((word for word in ("import", "sync") if word in sys.argv), "put")
library = Up("--long-documents")
old, new = b"first draft.    " * (SIZE // 16), b"FINAL VERSION.  " * (SIZE // 16)
for attempt in range(4):
    folder, name = f"inbox-{attempt}", f"record-{attempt}.bin"
    path = os.path.realpath(write(f"{folder}/{name}", old))
    if CONTROL:
        write(path, new)
    command = spawn(
        [NEW, "--profile", "library/writer.toml", "--state", "state", verb, folder], write("command.log", "")
    )
    while not CONTROL and command.poll() is None:
        if open_files(command).get(path, 0) > 0:
            with open(path, "r+b" if "in-place" in sys.argv else "wb") as file:
                file.write(new)
            break
    code, said = command.wait(), " ".join(text_of("command.log").split())
    if code:
        print(f"{verb} exited with {code}: {said}")
        continue
    library.admin.must("export", f"export-{attempt}")
    held = read(f"export-{attempt}/documents/{name}")
    print(f"{verb} exited with 0: {said}")
    if held not in (old, new):
        verdict(
            False,
            f"one whole version of {SIZE} bytes, or a refusal",
            f"exit 0, and {len(held)} bytes: {16 * held.count(old[:16])} of the first and {16 * held.count(new[:16])} of the second",
        )
verdict(True, "one whole version, or a refusal", "that, 4 times")
