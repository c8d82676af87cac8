# Bug 1352: 400 puts of one name at once take over a minute

**Open.** Found by a review of the fix for [bug 1011](bug-1011-if-match-passed-for-an-unseen-version.md), made within the project, on real processes. They took 71 s in a debug build, and 4 s with different names.
All were stored, and another writer was not held up. But no operation should wait over 30 s.

**Cause.** That fix has a commit take one write of a name, since a snapshot's number stands for a version. The others wait, with no limit from the call on.

**Why that fix stays.** Without it a conditional write overwrites a version that its sender never saw, which is worse than waiting.

**Not yet tried.** Naming a version by its entry in the log, so that a commit can take several writes of a name again.

**Test.** The case 1352.
