# Bug 703: an export from copies of the disks saved nothing, if one copy was two commits newer

**Fixed.** Found by a tester, in a review made within the project, apart from the code, on real processes.
39 copies held 20 documents. With the fortieth two commits newer, and no librarian, as the guide says, the export saved none and called them all missing.

**Cause.** The export shares its salvage with `give-up` ([bug 40](bug-40-export-beside-a-lost-stripe.md)). That goes on to an older stripe only if the newer is shown to be lost, and a silent librarian may hold any piece.
This is right for `give-up`, which destroys what it does not save. An export destroys nothing.

**Fix.** An export passes over whatever earlier stripe or history it cannot read. `give-up` is as strict as before. A document still counts as current only if no write has named it since.

**Test.** `an_export_from_copies_without_a_librarian_saves_what_a_stripe_held_two_commits_ago`, in `crates/lanternfold/tests/operators/export.rs`, fails with the program from before. The first case saves 20 of 20.

**Cost.** While servers are down, `older/` may get an older version than they could give. Such an export is incomplete, and says so. The Rust client has `Admin::remnants_at_hand`.
