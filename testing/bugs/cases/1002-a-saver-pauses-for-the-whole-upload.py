"""A program has written half of a file, and keeps it open while `put` runs. With `control` it has finished."""

from harness.local import Up
from harness.scene import CONTROL, verdict

library = Up()
with open("order.txt", "wb", buffering=0) as saver:
    saver.write(b"The motion is granted")
    if CONTROL:
        saver.write(b" in part.")
        saver.close()
    done = library.writer("put", "order.txt")
held = library.get("order.txt")
verdict(held in (None, b"The motion is granted in part."), "the whole file, or a refusal", f"{held}, after {done}")
