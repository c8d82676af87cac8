# Bug 1339: once a standard slip is purged, `sync` replaces no other document with it

**Open.** Found by a check of the uploads' fixes, made within the project. It came with the fix of [bug 1054](bug-1054-a-sync-undid-a-purge.md).

**How it shows.** A filing's file is replaced by the slip "Sealed by order.", synced and purged. When another's is replaced by the same slip, `sync` names it, leaves it out and exits with 0. Readers still get that filing.

**The cause.** A purge marks the last bytes that the name had, and those are kept out under every name.

**A fix** might let marked bytes replace a document, or make that refusal a failure. The first lets a sealed file in that was saved over another. None has been tried.

**The test.** `1339-a-purged-slip-cannot-replace-another-document.py`, which is expected to fail.
