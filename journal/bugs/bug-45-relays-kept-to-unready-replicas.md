# Bug 45: a relay kept to its own replicas while they were empty or loading

**Fixed.** Adding three replicas had 14 of 120 reads refused, with nothing down.

A relay turned to other cells only in place of those whose links were in doubt. It now also does so for one in which too few servers last said that they were ready.

The two stories `relays_use_other_replicas_while…` are the first case. Both failed without the fix.

**The cost.** While its own cells are not ready, a relay keeps connections to as many others.

**Tried again.** A review made within the project, apart from the code, read how a relay chooses its cells, and ran the two stories. It found nothing.
