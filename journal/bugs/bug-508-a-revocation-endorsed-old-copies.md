# Bug 508: revoking a librarian endorsed a replica of old copies, and acknowledged writes were dropped

**Fixed.** Found by a tester of the operator's tools, in a review made within the project, apart from the code, on real processes. After a power cut one cell came back from old copies, and could not reach the other, which had 6 servers down and one empty disk.
`tenant revoke` of the librarian exited with 0, and the sound cell then dropped its head for the older one.

**Cause.** The endorsed snapshot was the newest among the cells of which 34 servers said what they hold. A server says so before it has made sure that its disk is no old copy.

**Fix.** The reply to `GetHeld` says whether the server has made sure of its head and applied it. An endorsement takes a cell with 34 such servers, or else the word of every cell.
Otherwise the old key stays shut out, and the command exits with 4. `publish --gone --accept-losses` goes by any cell.

**Test.** `no_snapshot_is_endorsed_on_the_word_of_a_cell_that_waits_for_another`, which fails without the fix. The first case is now refused.

**Cost.** A new field in that reply. While no cell runs and one lacks 7 servers, a revocation or a new root key waits for its second roster.
