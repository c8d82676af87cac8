# The long tier, and failures under load

## Four failures of the gate under load

These failed in one run of `81a22fbb`, while other work took the load average to between 300 and 650.

| Test | Cause | How we know | What was done |
| --- | --- | --- | --- |
| A move between collections: "cannot use port 12192" | Not the load. The test claimed 48 ports, and its three librarians make 49. So did two other tests, and one of planned workers used over 80 | 12192 begins a block of 16, and the message asks for 49 | They claim 128 |
| `chromium long.test.js`: "the register does not respond" | A librarian gives its register 3 s, and a register in a file waits for the disk | With each of the librarian's syncs held up by 3.5 s, `put` said the same, with the same exit code. With 1 s it could not tell the outcome | Nothing: the refusal is right |
| Bug 1302's case: a receipt that was not shown to be held | Probably the 3 s that a librarian has for the proof. With no other librarian to ask, the writer then says that it cannot tell | By reading. In 24 writes with the servers paused for 3 s we hit the steps before and after, but not this one | Nothing: the writer was right |
| The wiretap's look-ups: no queries ahead within 30 s | Probably starvation: eight readers shared four cores at a load of 650. An open reader waits twice as long after each failure, up to 8 s, and discards its queries after a stall of 5 s | By reading | Nothing |
