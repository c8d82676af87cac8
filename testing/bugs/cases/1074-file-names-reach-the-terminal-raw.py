"""A folder from outside has two files whose names hold a terminal's escape codes and a line break. `put`, `sync` and
`import` warn of one, which is empty, and refuse the other, a broken link. They must not print those codes as they are.
With `control`, the names are plain."""

import os

from harness.local import PILOT, Up
from harness.scene import CONTROL, need, verdict, write

END = ".txt" if CONTROL else "\x1b[2K\rStored 1 document.\n\x1b[8m.txt"
library = Up(*PILOT)
write(f"folder/brief{END}", "")
os.symlink("nowhere", f"folder/link{END}")
# Each under other names, since a file that is stored already is passed over in silence.
options = {"put": [], "sync": ["--prefix", "synced/"], "import": ["--prefix", "imported/"]}
outcomes = {command: library.writer(command, "folder", *words) for command, words in options.items()}
print(ascii(outcomes))
need(all("folder/brief" in done.err and "folder/link" in done.err for done in outcomes.values()), "one was not named")
raw = [command for command, done in outcomes.items() if "\x1b" in done.out + done.err]
verdict(not raw, "no escape code in any output", f"escape codes from {raw}")
