"""A folder from outside has a file whose name holds a terminal's escape codes and a line break. `put`, `sync` and
`import` name it, since it is empty, and must not print those codes as they are. With `control`, the name is plain."""

from harness.local import PILOT, Up
from harness.scene import CONTROL, verdict, write

library = Up(*PILOT)
write(
    "folder/" + ("brief.txt" if CONTROL else "brief\x1b[2K\rStored 1 document.\n\x1b[8m.txt"),
    "",
)
outcomes = {command: library.writer(command, "folder") for command in ("put", "sync", "import")}
raw = [command for command, done in outcomes.items() if "\x1b" in done.out + done.err]
print(ascii(outcomes["put"].err))
verdict(not raw, "no escape code in any output", f"escape codes from {raw}")
