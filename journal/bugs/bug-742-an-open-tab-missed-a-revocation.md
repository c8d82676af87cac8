# Bug 742: after a revocation, an open tab went back behind what another had read

**Fixed.** Found by a tester on real processes, in a review made within the project, apart from the code.

**How it showed.** One tab was frozen while a librarian was revoked and another tab read a correction. The library went back to a backup, and the first tab then showed the replaced version as verified. So did two readers in Node with one folder.

**Cause.** After a revocation the TypeScript reader keeps its heads in a new part of its store. The first tab went on with the old part. It read the stored roster only at its start or when a node offered a newer one, and after the restore none did.

**Fix.** Beside each pin the reader looks at the stored roster. If that is newer, it adopts it with the usual checks and starts afresh, as a new tab would. That depends on no name. The Rust reader has one head for all rosters, and needed no change.

**Test.** The last of [`revoked-after-rollback.test.ts`](../../web/reader/test/revoked-after-rollback.test.ts) failed without the fix. In the tester's case the tab and the Node reader now refuse.

**Cost.** One read of the store while each pin is under way. We did not time it. In a browser it is committed at once, so as not to add to [bug 744](bug-744-a-frozen-tab-holds-the-store.md). No format or message changes.
