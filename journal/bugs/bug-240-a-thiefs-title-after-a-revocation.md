# Bug 240: after a revocation, a page could show a sound document under a thief's title

**Fixed.** This is a relative of [bug 15](bug-15-another-cases-title.md).

**The cause.** The details of a document were worked out from the numbers of snapshots alone. A revocation voids what a stolen key signed, and the same numbers then come again.
Until its next refresh, an open page took a listing and commits of the void history for those of the snapshot that it had read.

**The fix.** A listing knows which endorsement it followed, and one from before the last counts for nothing. The remembered commits are dropped too. A document that is open keeps the details that it was first shown with.

**Tests.** Two more assertions in "After a revocation, devices that stored a forged head read again", in [`revocation.test.ts`](../../web/reader/test/revocation.test.ts), seen to fail without the fix. The bug was found by reading, and no test shows it in a browser.

**Cost.** After a revocation, an open page shows documents under their names alone, and says why, until its list is refreshed and searched again. That is five minutes at most, or on opening Status.

**Tried again.** A review made within the project, apart from the code, read a listing that is stored, one that is on its way during the revocation, and a download that outlasts it. That held.
