# Bug 661: a displaced head outlasts a revocation

**Closed:** [a device lists only at a certified head](../decisions/certified-heads.md) or reads at one, and a revocation keeps every such head.

**Open,** in both readers. It is old in the Rust reader, and came to the TypeScript reader with a fix of [bug 493](bug-493-a-fork-behind-the-oldest-manifest.md).
Found by a tester, in a review made within the project, apart from the code, on real processes.

**How it showed.** An honest librarian's head reached 6 servers and a device, and that site went down. A thief of the other librarian's key committed its own snapshot of that number, and one more.
The tenant revoked the thief. Writes and new devices worked, but that device refused every retrieval as a fork, and in TypeScript every listing. It was served again after 1,200 more writes, which had made checkpoints.
No answer was wrong, and no acknowledged write was lost.

**The cause.** A revocation makes a device drop its head only if a revoked key signed it. This head's signer is still listed, though the history that the tenant endorsed leaves it out.

**Why it stays.** A device sees just the same when a library has gone back to a backup and a librarian is then revoked: an honest head, and an endorsed history without it.
The TypeScript reader used to drop such a head, and then called an acknowledged document absent, as [`revoked-after-rollback.test.ts`](../../web/reader/test/revoked-after-rollback.test.ts) shows.
That was a wrong answer and this is a refusal, so the old bug was worse, and we keep the fix. Only the tenant knows which it was, and rosters have no field for its word.

**What a tenant can do.** Remove that device's state folder, or the site's data in its browser, once sure that the servers were not put back to a backup.

**Test.** `stolen_librarian::known_bug_661_…` is expected to fail. It has the Rust reader, with a state folder.
