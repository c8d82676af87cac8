# Bug 1103: paragraphs and notes had wrong numbers

**Fixed.**

A review of ordinary files, made within the project, found it. 7 of 105 real judgments had wrong numbers, and five more lost theirs.

**Cause.** A list's restarts were kept until each level came up. Its own levels, list styles and numbers in words were not read, and notes always counted from 1.

**Fix.** A list restarts only at its first paragraph, and the rest is read (`crates/formats/src/word`). Notes follow their section's rule, in RTF too.
The lists of OpenDocument and of web pages have their numbers. One that cannot be worked out reads `[unread: number]`.

**Tests.** `crates/formats/src/tests/numbers.rs`. The 105 judgments were not read again.

**Cost and limits.** Where notes restart on each page and the file does not say where pages end, it counts as partly read.
