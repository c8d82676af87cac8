# Bug 497: a write was refused just after going back to servers that a thief had retired

**Fixed.**

**How it showed.** The developers found it in a whole run of the tests, where `backups::the_tenant_can_go_back_to_servers_that_a_thief_retired` failed. After `replace-root --stolen --abandon-writes` and `recover-register`,
every server and the librarian had said that they were ready, and a `put` was refused with "too few servers stored the commit in time". The same steps then failed in 3 runs of 54.

**Cause.** A librarian keeps one roster for a whole turn. It had begun to publish a commit under the thief's roster, to a cell that had just been told of the new root key, and that therefore put it off.
It learned of the new roster a moment later, but waited out the 3.5 s, and then refused every write that had come meanwhile. Any roster that drops servers which hold up a commit could do the same.

**Fix.** A turn that fails after a newer roster has come refuses nobody. The next turn, under that roster, decides.

**Test.** `revocation::a_write_is_not_refused_for_the_sake_of_servers_that_the_librarian_knows_to_be_retired`, in the simulation, fails without the fix, in the same words. The first test is unchanged.

**Cost.** If a roster comes during a failing turn and does not help, that turn's writers hear their refusal one turn later.
