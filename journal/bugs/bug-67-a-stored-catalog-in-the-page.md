# Bug 67: a page that could not parse its stored catalog failed at every visit

**Fixed.** Such a copy counts as none, and the next download takes its place. This is the TypeScript reader's share of bug 42.

**The cause.** A stored checkpoint of an earlier format has the right hashes, so it was read, and the error from its header was kept for good. Every device that had visited before an upgrade would have failed until its storage was cleared.

**Tests.** "A stored catalog in another version's format is downloaded anew", in `forks.test.ts`, seen to fail without the fix. The bug was found by reading, and had no case.

**Cost.** One download. The newest head is kept apart from the catalog, so a rollback is still noticed.

**Tried again.** A review made within the project, apart from the code, read how a stored copy is loaded and replaced, and found nothing.

It was reported as a part of [bug 42](bug-42-formats-under-the-same-numbers.md), and older records call it by that number.
