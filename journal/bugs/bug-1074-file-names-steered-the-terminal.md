# Bug 1074: a file's name reached the terminal with its escape codes

**Fixed.** Found by a review from outside the code, made within the project. A hostile name could replace its own refusal with "Stored 1 document."

**Cause.** Paths were printed as they are.

**Fix.** The command's printing macros ([bug 1165](bug-1165-a-full-log-aborted-the-command.md)) escape every control character but line breaks and tabs, and an upload's paths have those escaped too.

**Tests.** `output_that_cannot_be_written_neither_stops_it_nor_hides_a_failure_and_no_name_steers_the_terminal` and `file-names-reach-the-terminal-raw.py`.

**Cost.** None.
