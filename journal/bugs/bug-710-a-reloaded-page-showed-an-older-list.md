# Bug 710: after 16,384 changes, a page that was loaded again showed an older list

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code, on real processes. A page took in 18,000 uploads, and then made two of its own. Loaded again, it lacked those and listed a deleted document,
until its first refresh, and so for as long as the library was out of reach. Retrievals were right.

**The cause.** The TypeScript reader stopped storing manifests once its log was long, since the next start would replace the log. But that start shows what is stored before it can replace it.

**The fix.** That rule is gone.

**Test.** `copy.test.ts` was seen to fail without the fix.

**A relative.** Another tester showed that Node's reader gave 232 of 1,500 stored documents where it could open only 1,024 files, since it read the whole log at once. It now reads 64 entries at a time. The other test in that file was seen to fail without that.

**Cost.** A device stores every manifest for as long as its reader is open, and the next start reads them all once before it replaces them. We did not time that.
A browser may still refuse or evict what is stored, and the list is then as old as what it kept, under a banner which says that the library cannot be reached.
