"""A nightly `sync mnt/archive/office --exclude 'archive/*/*.txt'` means the office's own folder `archive`. The texts at the top
must go on being uploaded. control: the disk is not called `archive`."""

from harness.local import PILOT, Up
from harness.scene import CONTROL, verdict, write

library, office = Up(*PILOT), f"mnt/{'disk' if CONTROL else 'archive'}/office"
write(f"{office}/archive/2019/old.txt", "Superseded.")
write(f"{office}/brief.txt", "A brief.")
said = library.writer("sync", office, "--exclude", "archive/*/*.txt")
verdict(library.names() == ["brief.txt"], "brief.txt", (library.names(), said))
