"""With three librarians a commit takes two. Two of them cannot reach 2 of the 10 servers.
`status` must not allow a failure that stops writes. control: no firewall."""

import subprocess

from harness.programs import spawn
from harness.rehearsal import ETCD, Rehearsal, start_etcd
from harness.scene import CONTROL, NEW, PORT, verdict, wait_for

start_etcd()
library = Rehearsal(10, librarians=3, librarian_options=("--etcd", ETCD))
library.put("ruling", "Judgment for the tenant.")
caps = "+dac_override,+chown,+fowner"
for node in library.librarians[:2]:
    library.stop(node)
    library.running[node] = spawn(
        ["setpriv", "--reuid", 4242, "--inh-caps", caps, "--ambient-caps", caps, NEW, "serve", node], f"{node}.log"
    )
    library.wait(node)
if not CONTROL:
    rules = f"""ip rule add pref 100 lookup local; ip rule del pref 0
    ip rule add pref 50 uidrange 4242-4242 ipproto tcp dport {PORT}-{PORT + 1} blackhole"""
    subprocess.run(["sh", "-ec", rules], check=True)
due = "can take 2 more" if CONTROL else "It cannot take another server failure"
verdict(wait_for(lambda: due in library.writer("status").out, 90, 1), due, library.writer("status").out[-300:])
