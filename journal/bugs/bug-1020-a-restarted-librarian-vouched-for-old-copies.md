# Bug 1020: a new device got a replaced version, although a librarian knew better

**Fixed.**

**Who found it.** A review of the known issues, made within the project.

**How it showed.** Disks and register went back to a backup. Of two librarians, one was restarted too. The servers took its reading of the register, and served the old version.

**The cause.** A librarian compared the register with what it had signed itself and what the relays had seen, but not with what its colleagues had signed.

**The fix.** It asks the librarians in office as it asks the relays. Letting any librarian's empty reading stop the servers would not do: one that was replaced may run on with a register of its own.

**The test.** `a_librarian_that_has_just_started_does_not_vouch_for_a_register_that_a_colleague_knows_to_be_old`.

**The cost.** A librarian that hangs delays a cold start by a moment. One that is cut off or paused just then still cannot object.
