# Bug 1729: in a redline, a word that touched a short struck one was not found

**Fixed.** A review of ordinary files, made within the project, found it.

**Cause.** The text reads `[struck out: he]Okafor`, and the index took that bracket for a quotation's, as in `[r]etaliatory`.

**Fix.** The brackets of such a remark join no words.

**Test.** `a_word_is_found_that_touches_a_struck_one`.
