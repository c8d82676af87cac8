"""The nodes' names have an IPv6 and an IPv4 address, and this device's IPv6 leads nowhere. Every read and write works.
`status` and `doctor` must then report no outage. With `control`, IPv6 is refused at once."""

import os

from harness.lines import SLOW_GROUP, shell
from harness.programs import must
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict, write

names = [*(f"server-{n}" for n in range(40)), "relay", "librarian"]
write(
    "hosts", "127.0.0.1 localhost\n" + "".join(f"{ip} {n}.test\n" for n in names for ip in ("2001:db8::1", "127.0.0.1"))
)
shell("ip addr add 2001:db8::1/128 dev lo nodad; mount --bind hosts /etc/hosts")
library = Rehearsal(has_names=True)
os.setgid(SLOW_GROUP)
if not CONTROL:
    shell(f"""nft add table ip6 f
        nft add chain ip6 f o '{{ type filter hook output priority 0; }}'
        nft add rule ip6 f o meta skgid {SLOW_GROUP} drop""")
wrong = []
for state in ("up", "down"):
    must(library.writer.put("a", state))
    must(library.writer("get", "a"))
    for command in ("status", "doctor") * 2:
        done = library.writer(command)
        print(
            f"relay {state}: {command}: exit {done.code}",
            " ".join((done.out + done.err).split())[-400:] * bool(done.code),
        )
        wrong += [f"{command} with the relay {state}"] * bool(done.code)
    library.kill(*["relay"] * (state == "up"))
verdict(not wrong, "exit code 0", f"an outage from {wrong}")
