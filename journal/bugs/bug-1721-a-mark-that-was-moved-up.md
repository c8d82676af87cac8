# Bug 1721: a mark that was moved up lengthened its sum

**Fixed.** A review of ordinary files, made within the project, found it. `$5,100` with the mark 3 read `$5,1003` in Word, RTF and HTML, as converters from PDF write them.

**Cause.** Only a superscript counted as raised.

**Fix.** So do letters that are moved up by 2.5 points or more, if they follow others closely. Converters also move whole lines and cells, whose figures must stay figures.

**Test.** `a_mark_that_is_moved_up_…` in `crates/formats/src/tests/shown.rs`.
