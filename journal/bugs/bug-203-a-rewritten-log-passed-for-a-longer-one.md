# Bug 203: behind a mark of loss, a rewritten log passed `log --continues`

**Fixed.** The end that `log` prints, and that `--continues` checks, is a hash of all that was read, marks included. Without a gap it is the same as before.

The mark that came with `give-up` carries the hash from which the chain goes on. A librarian's thief could forge every earlier entry and put a mark after them. `log` warned, but `--continues` exited with 0.

**The test** is `a_mark_of_loss_does_not_let_a_rewritten_log_pass_for_one_that_has_only_grown`, which was seen to fail without the fix.
`a_lost_stripe_costs_its_own_documents_and_no_others` had expected a log that lost its last two entries to continue the earlier one, and now expects that it does not.

**The cost.** After pages were really given up, an end from before must be noted down anew. Without `--continues` an admin's device still only warns, or it could never read such a log.

**Tried again.** A review made within the project, apart from the code, read whether a mark, or a page that skips entries, can lead to an end that was noted down before. Each is hashed into it, so that held. The test that was changed now demands more than it did.
