# Bug 64: an interrupted `revoke` was dropped by the next command

**Fixed.** Until it was published the revocation was only in the draft, and each new draft began from the last published roster.

**Fix.** `revoke`, `sign` and `replace-root` carry the draft's revocations over. `sign` shows them among its changes.

**Test.** `a_revocation_that_was_interrupted_is_finished_by_whatever_is_published_next`, in `crates/lanternfold/tests/operators/drafts.rs`, fails with the program from before the fix. The first case passes.

**Cost.** Ctrl-C does not take a revocation back.

**Tried again.** A review made within the project, apart from the code, reran the first case. By reading, it followed a pending revocation through `sign`, another `revoke`, an interrupted `replace-root` and a roster
that is copied in from a node. The fix held.
