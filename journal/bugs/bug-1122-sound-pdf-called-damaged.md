# Bug 1122: a sound PDF was called damaged

**Fixed.**

A review of ordinary files, made within the project, found it. A PDF of 2,001 pages was called damaged, and so was every PDF under a Python that needs `LD_LIBRARY_PATH`.

**Cause.** Every failure of the parser's process was put down to the document, even if it never started.

**Fix.** The first 2,000 pages are read, and the caution names the limit. The process greets before it touches the document, and an exit without that is an error.
It is given the variables that say where libraries are.

**Tests.** `a_reader_that_is_killed_or_cannot_start_gives_no_verdict_on_the_pdf`, and the cautions' test in `crates/client/src/vetting.rs`.

**Cost and limits.** There is one more caution, `too_many_pages`.
