# Making trouble show

## The problem

At `8ac5056` someone who set a library up as a new tenant found that it could be useless and look well. With expired certificates on every relay,
or the provider's keys out of reach, no browser could read, while `status`, `/ready` and the alerts stayed green. `status` exited with 0 even with
7 servers down. Nothing measured disks or clocks. No alert had ever been evaluated, and the unit had never run under systemd.

## What was chosen

**Nodes report measurements, and whoever asks does the judging.** A status carries a few `Vitals`: a clock, a disk, a certificate's end. The rules are a
table without I/O in [`crates/operations/src/doctor`](../../crates/operations/src/doctor), and `status` and `doctor` both use it. These other ways were weighed, and not built:

| Option | Why not |
| --- | --- |
| A node with an expired certificate says that it is `blocked` | Readers take a blocked relay for a witness of an outage, and writers pass over a blocked librarian. The command would suffer for a certificate that it never sees. So the state on the wire stays, and the asker shows `no-pages`. |
| Nodes report on one another | A liar could then hide or invent another's trouble. Here it speaks for itself, and clocks and builds are compared with the middle of the servers. |
| The doctor asks through a relay, as `status` does | That relay could say anything of anyone. The price of asking directly is that servers see who asked. |
| A front that does not answer the doctor is an outage | A firewall may admit only the page's host. It is a warning, but the certificate that the front shows counts as much as the one it claims. |

An operator's node can call out, and so believe that all is well, while its firewall keeps everyone else out. The operator's doctor therefore asks
up to three relays whether they reach it, and `GetSurvey` is now open to nodes. It tells them nothing that they could not ask for themselves.

Vitals are read by the clock and in whole seconds and MiB, so they say nothing of reads. The provider is now asked every 30 s instead of 120 s.

**Alerts are tested on what real nodes say.** [The tests](../../crates/lanternfold/tests/operators/doctor/mod.rs) cause each trouble, scrape the nodes twice, continue those series
for a day, and give them to `promtool`, which must find exactly the expected alerts. The exception is the age of a sealing key, which no sound server can be made to exceed.
The older alerts on waits, overload, liars, forks, graphics cards, blocked nodes and old rosters are only seen to stay silent.

**A real systemd** runs as process 1 of new namespaces, in a control group of its own and with the kernel's settings read-only. It found nothing wrong with the unit.
It does not show that `MemorySwapMax` holds, since the group has no memory controller.

## Smaller faults

| Fault | Before | After |
| --- | --- | --- |
| `tenant revoke` with 6 of 40 servers paused. Each of three rounds tried each silent node three times | 19.9 s at `9e21687` | 6.1 s at `bebd365` |
| Connections to a front that one address can hold through nginx | 1,024 | 64 |

The times were measured once each, on an empty library on one busy machine of 32 cores: follow the tenant's guide to the end of "Issue credentials",
stop six servers with SIGSTOP, and time `tenant revoke ada`. A test in `publish/tests.rs` gets 19.8 s and 6 s on a simulated clock.

nginx 1.22 refuses to start if an upstream's name is unknown. Naming the upstream in a variable avoids that, but gives up kept connections, and so costs every call a
handshake. A script now looks the names up for it instead.

## Wrong guesses

- We were told that readers do not leave a relay whose clock is days ahead. A test with a real one showed that they do; the audit that saw it had only one relay.
  Two faults lay beside it. Writers did not leave such a librarian, and when the other relay refused too, the reader was told to sign in again.
  With one relay it still is.
- The doctor's first tests demanded that a healthy library give no warning. Then the machine's own disk filled up, and the doctor rightly said so of 42 nodes.
  The tests now count the disk of one server, which has a file system of its own.
