# Bug 714: in an outage, `ls | head` gave an old list with exit 0

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code, on real processes. There was no warning either. `search` did the same.

**The cause.** A closed pipe ended the command as a success, before it came to its refusal.

**The fix.** `ls` and `search` stop printing at a closed pipe, and go on to their warnings and their exit code.

**Test.** `nodes_end_with_an_up_that_is_killed_and_resume_on_other_ports` now also has a pipe that nobody reads, and was seen to fail without the fix.

**Cost.** None.
