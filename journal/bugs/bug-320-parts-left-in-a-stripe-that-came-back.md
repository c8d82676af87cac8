# Bug 320: parts of a document that was given up could outlast its purge

**Fixed.** It came with the fix for long chains in [bug 3](bug-03-a-lost-stripe-stopped-everything.md), and was found by reading that.

**How it showed.** Long documents chain lost stripes over more than 1,024 slots, so `give-up --yes` cuts the chain, and a document at the cut leaves the catalog while one of its stripes waits for the next commit.
If a disk returned between those commits, that stripe was rebuilt, and nobody gave it up. The document's parts then lay in free seats until the stripe was next written. No name led to them, and a purge did not erase them.

**The fix** changes no format. A manifest already shows it when a name leaves a stripe that is not coded anew, so every librarian notes those names as it applies manifests.

- A purge of such a name codes its stripes anew in the same commit. So it is refused while one of them cannot be read, like that of any document in a lost stripe.
- Once a second a librarian tries to read the first such stripe, and if it can, codes it anew.
- A checkpoint would forget the names, so none is begun until that is done or the stripe is given up.

**What was weighed.** The document could stay listed, with empty seats, until its last stripe's turn. The same return would then leave a document that cannot be read, and that `give-up` no longer names.

**The tests** are in the simulation's `losses.rs`. `a_purge_erases_what_was_given_up_of_a_stripe_that_then_came_back` is the first case, which failed without the fix. The two after it restart the librarians and purge nothing,
and purge while the stripe is still lost. Holding back the checkpoint has no test of its own.

**The cost.** Between the commits of such a `give-up`, each librarian asks the servers for one stripe every second.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. It held in 3 of 3 interrupted commands. A purge was not run.
