# Bug 46: a relay took lateness for load

**Fixed.** With nine idle servers a second late, 115 of 480 reads were refused as overload.

A relay has as many places as finish in 0.75 s. If retrievals took longer than that for any reason, the places shrank without end. Now the time that a retrieval spends on nothing but
stragglers who say that they have time to spare is left out of the round. The time until half have answered always counts, since the relay's own line may be what is full. So does the wait for any server that says
that it is busy. The tests of overload and of recovery are as they were, and pass.

`servers_that_are_late_but_idle_are_no_overload` is the first case, and failed without the fix.

**What remains.** A server whose scan takes over 0.3 s says that it is busy, however few queries it has. So shards that take longer than a round to scan still limit what a relay lets in. That is the library's capacity.

We did not take the round from the least recent stay. With several relays before the same servers that stay is already a loaded one, so each would outbid the others.

**Tried again.** A review made within the project, apart from the code, read the rules of the queue, and ran its story. It found nothing.
