# Bug 1586: numbers beside Hebrew and Arabic came in the wrong order

**Partly fixed.** A review of the fix of bug 1104, made within the project, suspected it. Of 15 lines with numbers that Chromium printed to a PDF, 13 were read rightly.

**Cause.** A PDF has only the places of its letters, and Unicode's algorithm is run backwards on them.

**Fix.** At the end of an Arabic line, `2010-2012` came out as `2012-2010`, since no Arabic letter stood to its left. The line now begins with the Arabic letter mark. `words_that_run_from_right_to_left_…` has it.

**What is left.** A number between a Hebrew word and a Latin one may go with either: `cited 12 סעיף` and `cited סעיף 12` are printed alike. Chromium draws both from the left, so the order of drawing does not tell either.
It now goes with a word that numbers follow, such as those for section, page and article, and with a name that follows a word for a street. Otherwise, as after a bare name, it goes with the Latin word, as `known_bug_1586_…` shows. A mark at each such place was not built, since it would also break the phrases that are now read rightly.
