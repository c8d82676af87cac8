# Bug 363: reads fail for a moment when a head surfaces that a recovered register forgot

**Open.** This is the older entry [A25](bug-360-older-entries.md). It takes a librarian that dies while publishing to at most 6 servers, those servers out, and the register lost, all at once.

**Cause.** `recover-register` cannot know of a head that no node in reach has, so its number is used again. It was never acknowledged.

**What happens.** If those servers come back by a restart, they take the others' head and no read fails. If they were only paused or cut off, readers report two snapshots with one number, which is true,
until [those servers find that they are outvoted](bug-37-one-forked-server.md). In the simulation that took under half a second. No answer was wrong, and writes went on.

**Not done.** Readers could go by the majority, but a fork is also what a stolen librarian makes, and they must report that.

**Tests.** `a_head_that_only_unheard_servers_had_gives_no_wrong_answer_and_is_soon_outvoted` and `known_bug_363_…`, in `forks.rs`.
