# Bug 491: a write is left in doubt after more than 5 s, if an outage begins just after its receipt

**Closed.** A proof that is refused for want of servers now counts as an undecided write, so the writer gives one other librarian a try and looks for no third. Its test passes. With three librarians [a write in doubt also expires](../decisions/two-signatures.md). What follows is from before that.

**Open.** The answer is true, and half a second late.

**How it showed.** The developers' search of fresh seeds at `91614a8` found it in seed 701836. All ten servers failed in various ways within a millisecond of a receipt, and the write ended in doubt after 5.46 s.

**Cause.** The proof of the receipt ([bug 10](bug-10-a-receipt-on-the-librarians-word.md)) waited for another writer's round of attestations and then for its own, which used up the librarian's 3 s.
The writer takes any failed proof for a librarian that fell silent, and so gave the next librarian a try, and then looked for a third.

A tester of the fixes, in a review made within the project, apart from the code, found a relative. In an outage, a TypeScript `settle` that comes just after another waits for that one, and ended in doubt after 5.8 to 6.2 s on a very busy machine.

**What is left to try.** A proof that is refused for want of servers could count as an undecided write does, which ends the search at 4.4 s.

**Test.** `known_bug_491_…` in `prompt.rs` is expected to fail. Five earlier stories had found no write slower than 4.7 s. It also takes a second librarian with no work under way, which finds the outage only when the write comes.
