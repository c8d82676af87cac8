"""Two devices sync the same unchanged folder in turn. It has one file of 5 MiB. Once each has seen it, no run may
write. The control's file has 1 MiB."""

import os

from harness.local import Up
from harness.scene import CONTROL, need, verdict, write

library = Up()
write("in/exhibit", os.urandom((1 if CONTROL else 5) << 20))


def entries_after(devices):
    for device in devices:
        library.writer.on(device).must("sync", "in")
    return len(library.admin.must("log").out.splitlines())


before, after = entries_after("ab"), entries_after("abab")
need(before > 0, "the log is empty")
verdict(after == before, "no write in four further runs", after - before)
