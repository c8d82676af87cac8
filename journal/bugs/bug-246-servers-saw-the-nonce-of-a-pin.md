# Bug 246: behind a relay, servers saw the nonce of a reader's pin

**Fixed.** It came with the fix of [bug 23](bug-23-leaked-key-never-expires.md), and was never released. It showed nothing of what was read.

**The cause.** The relay passed the nonce on in `GetOffer`. Servers are to see nothing that the reader chose.

**The fix.** They get a hash of it, the *mark*, as they get only a hash in the pin's challenge. Both readers check an offer against the mark of their own nonce, so it is as fresh as before.

**The test** is `behind_a_relay_servers_do_not_learn_which_reader_asked`, which caught it and was not changed.

**The cost.** The signed statement and the known answers changed (part of version 3). Servers can still tell from `GetOffer` that some reader of that relay has just started or renewed its keys, and whoever
sees both a pin and a server's calls can match them, as by the challenge.

**Tried again.** A review made within the project, apart from the code, read both readers and the tests of bug 23, and found no break.
