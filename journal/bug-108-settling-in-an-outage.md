# Bug 108: in an outage, settling took up to 10 s to say so

**Partly fixed.** The wait for settling ends within 5 s if the librarians answer.

**How it showed.** With 9 servers paused, `put` said after 6.7 and 9.8 s that its files were stored but might not be visible.

**The cause.** A librarian found the outage only after the settling pause, and the writer then let each of the others find it in turn.

**The fix.** The librarian watches its servers during the pause. After one has said that too few are there, both writers ask only those whose status says that they hear from the servers.

**The test** is `settling_in_an_outage_ends_in_time_however_many_librarians_there_are`. It was not run without the fix, and the recorder's two seeds were not run again.

**The cost.** A write is now left in doubt by an outage that would have ended within the pause. `put` of a folder first waits for its refusals and then for settling, so the whole command can still take more than 5 s.

**Tried again.** A review made within the project, apart from the code, read both writers and ran the test. The fix held.
