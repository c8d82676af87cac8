# Bug 1330: `sync` into a closed pipe exited with 0 though files had failed

**Fixed.** Found by reading the code beside [bug 1165](bug-1165-a-full-log-aborted-the-command.md).

**Cause.** A closed pipe counts as success, and `sync` returned that error of its report before it came to its failures.

**Fix.** The failures go first.

**Test.** `output_that_cannot_be_written_neither_stops_it_nor_hides_a_failure_and_no_name_steers_the_terminal`.

**Cost.** None.
