# Bug 320: parts of a document that was given up can outlast its purge

**Open.** It came with the fix for long chains in [bug 3](bug-03-a-lost-stripe-stopped-everything.md), and was found by reading that. The fix stays, since without it such a library could never be read again.

**How it shows.** Long documents chain lost stripes over more than 1,024 slots, so `give-up --yes` cuts the chain, and a document at the cut leaves the catalog while one of its stripes waits for the next commit.
If a disk returns between those commits, that stripe is rebuilt, and nobody gives it up. The document's parts then lie in free seats until the stripe is next written. No name leads to them, and a purge does not erase them.

**What was weighed.** The document could stay listed, with empty seats, until its last stripe's turn. The same return would then leave a document that cannot be read, and that `give-up` no longer names.
A fix would have the catalog remember which stripes must be coded anew, which changes its format. That has not been tried.

**The test** is `known_bug_320_a_purge_erases_what_was_given_up_of_a_stripe_that_then_came_back`.
