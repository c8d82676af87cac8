# Bug 32: one commit that nobody settled had a TypeScript reader refused for good

**Fixed.** `1c2d224` had the fix, and we only checked it.

**The cause.** While no later write has settled, pins admit a reader's older snapshot. Servers drop that 8 s after the next is published, and the reader chose it again at every try.

**The fix.** Only a first try keeps the reader's own snapshot. Any other takes the pin's head. Searches and long retrievals go through the same code.

**Tests.** "A reader moves on from a snapshot that is admitted but dropped", in [`following.test.ts`](../../web/reader/test/following.test.ts). The first case passes, with the librarians killed and with a writer that leaves.

**Cost.** The first read after such a commit is refused once by the servers, and takes a second try.
