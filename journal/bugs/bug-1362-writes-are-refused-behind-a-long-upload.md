# Bug 1362: writes are refused while the same device sends a long document

**Fixed.** Found by a review of the core, made within the project. With 20 Mbit/s up and every node running, a put of 6 bytes behind one of 30 MB is told that no librarian can be reached. So are some of 20 files of 2 MB.

**Cause,** by reading. A device's calls to a librarian share one connection, with up to 12 MiB ahead. A write first asks `GetStatus` with a fixed 1.5 s (`crates/client/src/network/writer.rs`), which waits behind the device's own bytes.
`MayWrite`, `GetClearance` and `settle` have such limits too. The case `1362-…` shows it, also with the word `folder`.

**Fix.** `Peer::call_within` adds to each such limit the time that the slowest line needs for the requests ahead. A librarian that is gone is still found by its silence. One that is alive and stalls is waited for longer.
