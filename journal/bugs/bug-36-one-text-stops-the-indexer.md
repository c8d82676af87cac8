# Bug 36: one text stopped the indexer at every start

**Fixed.** A text of 256 KiB had the indexer ask for more than 4 GiB, and one of 4 MB kept it busy for minutes.

**Cause.** A word is cut at 40 characters, but the pieces of one that a line's end broke were joined without limit. Each parallel citation copies its caption, and so that
word, and the stemmer takes quadratic time on some.

**Fix.** The joined word is cut at 40 too, which is also what a search for it does.

**Test.** `a_word_that_goes_on_over_many_lines_is_cut_as_one_on_a_single_line_is`. It was not run without the fix. The first case now says "the indexer took both texts".

**Cost.** The format of the index of the text is now 2, so an indexer reads every document once more.

**Tried again.** A review made within the project, apart from the code, reran the first case, and read the cutting of words and the finding of citations for anything else that grows faster
than the text. That held.
