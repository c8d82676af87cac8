# Bug 221: a relay that dripped a download used up the deadline

**Fixed,** in both readers. It came with the fix of [bug 48](bug-48-second-tries-starved-a-slow-line.md).

No other relay is asked while 16 KiB a second come in. But at that pace the bytes put off the deadline only as fast as it came nearer, and not at all for its first 4.4 s. A relay that sent them for 4 s and then stopped
had a new device's read refused, beside a sound relay.

In Rust all but a second of the time in which a download is seen to get on now puts off the deadline. The page's reader keeps half of the deadline beyond what the bytes would have needed.

`a_relay_that_drips_a_download_at_the_pace_of_a_slow_line…`, and the like test in `lateness.test.ts`, failed without the fix.

**The cost.** A read that has to download the catalog can be refused up to 3.4 s later.

**Tried again.** A review made within the project, apart from the code, read the deadline in both readers, and ran the first cases of bug 48. That held.
