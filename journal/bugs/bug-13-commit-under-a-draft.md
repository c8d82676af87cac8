# Bug 13: a librarian committed under a draft

**Fixed.** A librarian was joined with a draft that retired a cell. It acknowledged an upload while that cell was paused, and a later read from that cell missed it.

**Cause.** `node join` gave a draft to any node, and a librarian committed under whatever roster it had.

**Fix.** A librarian whose roster is a draft commits nothing, says why, and sends writers on. `node join` refuses a draft for a node that a published roster of its own lists, since
that would now stop writes.

**Test.** `a_librarian_commits_nothing_under_a_draft`, in `crates/lanternfold/tests/operators/drafts.rs`, fails with the program from before the fix. In the first case `node join` exits with 2, and the
write with a cell paused is refused. `a_roster_that_was_signed_and_not_published_cannot_be_put_in_force` joined a server with a draft to show that it does not spread. It now copies the files instead.

**Cost.** A library whose nodes were all founded with a draft, after a second `sign`, takes writes only after `tenant publish`.

**Tried again.** A review made within the project, apart from the code, reran the first case. By reading, it tried a draft at a librarian that has lost its roster, at a new relay and at a new cell. The fix held.
Such a librarian takes no writes until the next `publish`, since `node join` will not give it an older roster.
