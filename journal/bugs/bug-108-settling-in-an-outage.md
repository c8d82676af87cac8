# Bug 108: in an outage, settling took up to 10 s to say so

**Fixed.** The wait for settling ends within 5 s if the librarians answer, and `put` of a folder waits out an outage once.

**How it showed.** With 9 servers paused, `put` said after 6.7 and 9.8 s that its files were stored but might not be visible.

**The cause.** A librarian found the outage only after the settling pause, and the writer then let each of the others find it in turn.

**The fix.** The librarian watches its servers during the pause. After one has said that too few are there, both writers ask only those whose status says that they hear from the servers.

**The test** is `settling_in_an_outage_ends_in_time_however_many_librarians_there_are`. It was not run without the fix, and the recorder's two seeds were not run again.

**The cost.** A write is now left in doubt by an outage that would have ended within the pause.

**Tried again.** A review made within the project, apart from the code, read both writers and ran the test. The fix held.

**A folder.** `put` still waited for the refusals of each batch of files in turn, and only then for settling. It now begins to settle a snapshot as soon as a receipt names it.
Once a file is refused as unavailable, or left in doubt, and no other has been stored for a second, it refuses the rest unsent, as `get` does.
`an_outage_refuses_a_folder_after_one_try` was seen to fail without that. The two tests in `put/outage.rs` run the new parts on a virtual clock.

That costs one `Settle` for each commit, most of them taken back. And an import now ends at an outage of a few seconds, or at a run of files for which there is no room, where it used to go on
with the other files. Either way it failed, and had to be repeated.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. It held with 9 servers paused, and found bug 463.
