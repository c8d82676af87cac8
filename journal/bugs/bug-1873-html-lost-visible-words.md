# Bug 1873: a web page's visible words passed for put away

**Fixed.** Found by a check of the fix for [bug 1380](bug-1380-shown-words-were-taken-for-hidden.md), made within the project. It came with that fix, and no release had it. The words were not found, and the page was not marked as partly read.

**Cause.** Only `left` and `width` were looked at, though another offset or a margin can bring an element back.

**Fix.** Words stay where one may.

**Test.** `boxes_of_a_page_do_not_run_together_and_letters_of_a_word_do`.
