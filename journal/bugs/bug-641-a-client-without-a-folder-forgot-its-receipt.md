# Bug 641: a client without a folder forgot what it had written

**Fixed.** Only the Rust client had it. Found by a tester, in a review made within the project, apart from the code, on real processes.

**How it showed.** A client with `Options::default()` had a correction acknowledged. The library went back to a backup, and took four more writes. The same client then got the earlier bytes, with no error.
So did one that had only listed the lost snapshot. With a folder, both reported the fork.

**The cause.** Only the folder kept the heads that the index had not passed through, as [bug 561](bug-561-a-writer-forgot-its-receipt.md) needs.

**The fix.** The terms of [bug 493](bug-493-a-fork-behind-the-oldest-manifest.md) are kept in memory too, which ends that case. For what terms miss, a client also keeps the ids of the last 1,024 snapshots that it has
written or caught up to, and holds every manifest that it fetches against them. A revocation makes it forget them with its catalog. The limits of bug 493 remain, as with a folder.

**Tests.** `old_copies::a_device_without_a_folder_notices_…` failed without the terms, for the writer and the lister. `without_a_folder_a_longer_history_must_lead_through_…` in
[`mirror.rs`](../../crates/client/src/network/mirror.rs) has no terms, and failed without the ids.

**Cost.** Under 100 KB of memory for each client.
