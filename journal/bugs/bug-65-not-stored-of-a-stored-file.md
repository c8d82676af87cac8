# Bug 65: the page said "Not stored" of a file that was stored

**Fixed.** This is the page's share of bug 21.

**The cause.** After "it may or may not have been stored", **Send it again** found the name taken, by the first try, and reported only on the second.

**The fix.** A row remembers that it was in doubt. It then says that the name may hold the earlier try, and offers to replace it, which gives an acknowledgment. Any other refusal says that it is of this try alone.
The page cannot tell its own upload from a colleague's without retrieving it, so it still asks.

**Tests.** "A file that is stored but not acknowledged", in [`writing.test.js`](../../testing/browser/writing.test.js), seen to fail without the fix. The bug had no case.

**Cost.** None.

**Tried again.** A review made within the project, apart from the code, read each outcome of a second try. None says "Not stored" without a word of the first.

It was reported as a part of [bug 21](bug-21-false-words-of-readers.md), and older records call it by that number.
