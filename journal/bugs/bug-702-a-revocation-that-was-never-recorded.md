# Bug 702: the guide's remedy for an interrupted `revoke` could leave the person in

**Fixed.** Found by a tester, in a review made within the project, apart from the code, on real processes. It is what was left of [bug 64](bug-64-interrupted-revoke.md).
`revoke` was killed in its first 0.2 s, or met a full disk. `tenant publish`, which the guide advised, ended with 0, and the writer went on writing.

**Cause.** The recipe was wrong. No program can record a revocation before it has started, or on a full disk, so `publish` cannot know of one.

**Fix.** The guide says to repeat `revoke` until it succeeds, which is always safe. `publish` says so too when it has nothing new.

**Test.** `publishing_after_a_revocation_that_recorded_nothing_says_to_repeat_it`, in `crates/lanternfold/tests/operators/drafts.rs`, fails with the program from before.

**Cost.** None, but for a warning whenever `publish` is repeated. There is no such warning if another change was signed and waits.
