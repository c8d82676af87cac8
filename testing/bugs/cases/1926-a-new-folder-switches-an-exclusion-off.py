"""A nightly `sync srv/matters --exclude 'matters/*/privileged'` has kept the privileged folders back. Somebody unpacks a folder that is also
called `matters` into it, with nothing privileged. The next run must keep them back still. control: that folder has another name."""

from harness.local import PILOT, Up
from harness.scene import CONTROL, need, verdict, write

library = Up(*PILOT)
write("srv/matters/okafor/brief.txt", "A brief.")
write("srv/matters/okafor/privileged/advice.txt", "Plead guilty.")
nightly = "sync", "srv/matters", "--exclude", "matters/*/privileged"
library.writer.must(*nightly)
need(library.names() == ["okafor/brief.txt"], library.names())
write(f"srv/matters/{'unpacked' if CONTROL else 'matters'}/list.txt", "A list.")
said = library.writer(*nightly)
verdict(library.get("okafor/privileged/advice.txt") is None, "the advice stays back", said)
