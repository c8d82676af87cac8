# Bug 709: a relay that was away while the library moved to a new cell never heard of it

**Fixed.** Found by a tester, in a review made within the project, apart from the code, on real processes.
It came back after a cell had been added and the old one switched off. It stayed `blocked`, though the librarian that it knew ran, until `tenant publish` was run again.

**Cause.** Nodes asked only servers for a newer roster.

**Fix.** A relay or a librarian to which seven servers in a row have not replied also asks the other librarians and relays, one at each turn. A roster is signed, so it does not matter who brings it.

**Test.** `a_relay_that_was_away_while_the_library_moved_hears_of_it_from_a_librarian`, in `crates/lanternfold/tests/operators/drafts.rs`, fails with the program from before.

**Cost.** One more call a second from such a node while it reaches no server. It hears after about 7 s, or about 21 s if the old addresses are silent.
