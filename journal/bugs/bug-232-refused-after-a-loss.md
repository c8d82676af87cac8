# Bug 232: after the log had lost pages, a write was refused for a change that never was

**Fixed.** The mark of a loss says at which snapshot it was given up.

**How it showed.** In the simulation, a put to a free name, decided after the giving up, was refused as changed.

**The cause.** The librarian trusted the log only from the first page after the mark. Until there was one, any commit that logged nothing outdated every decision, and each refusal makes such a commit.

**The test** is `a_log_that_has_lost_pages_refuses_only_what_was_decided_before_it_was_given_up`, which was seen to fail without the fix.

**The cost.** The mark is a few bytes longer (part of version 3).

**Tried again.** A review made within the project, apart from the code, read a mark that shares its commit with a page, a second loss, and an old mark that is saved from an earlier volume, and ran the test. That held.
