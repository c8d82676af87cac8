# Operators join at a desk

**The problem.** A review made within the project counted about 320 commands and 160 files passed by hand to set up 40 operators, and no library could begin until the last had answered.

| Option | Why not, or why |
| --- | --- |
| The tenant dials each operator, who listens under its invitation's key | The tenant opens no port. But it must know every address before it invites, which is one more exchange for each |
| A web folder of cards and rosters | Everything is signed, so it would be safe. But it shows the roster to strangers, and needs a web server that takes uploads |
| A desk that also signs, once all have answered | One command fewer. But the root key would lie decrypted, for days, in a process that listens |
| **A desk that only files cards and hands out what was signed** | Chosen. It is the nodes' own TLS, with the invitation's key at one end and the desk's at the other, and it reuses `enrol` and `join` whole |

An operator now gets one file and runs one command. The tenant runs `invite`, `desk` and `sign`.

**Two traps.** A server sends its card every second. Filing it each time would have let a thief who came first undo the removal that a second use of the invitation causes, so a card is filed once.
And a server in Kubernetes keeps its key when it loses its disk. If the desk always gave out the genesis, a wiped library could pass for a new one, so each share gets it once.
A server that misses that reply copies from its peers.

**Late operators.** A vacant share is an ordinary card with a key that was thrown away, and an address that cannot exist. Every node takes it for a server that is down, and the late
operator comes in as any replacement does. A roster with optional servers would have touched every quorum. At most half of the failures that the scheme allows may be spent so.
It takes `--without-late`, because a tenant should not lose that slack unawares.

**Keys in a Secret.** Kubernetes mounts one as root's, readable by the pod's group, which the check of a key file's mode refused. Exactly that case (root's, mode 0440) is now allowed.
