# Bug 68: under `open`, honest answers were said to fail verification

**Fixed.** This is the page's share of bug 51.

**The cause.** A page at a new port remembers no head, so it refuses a snapshot older than the command's. It compared with the command's latest, which may not have settled, and a retrieval is then right to use the one before.

**The fix.** It compares with the first that the command told it of. From then on the page's own head only rises, and the command's objections are heeded as before.

**Tests.** "A snapshot that the command hears of before the page does", in [`showing.test.js`](../../testing/browser/showing.test.js), seen to fail without the fix. The first case passes.

**Cost.** None.

It was reported as a part of [bug 51](bug-51-overload-was-called-an-outage.md), and older records call it by that number.
