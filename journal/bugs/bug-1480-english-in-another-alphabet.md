# Bug 1480: a PDF whose font maps English to another alphabet counted as searched

**Fixed.** It was among the known issues. Its words were not found, and `is:scan` did not list it.

**Cause.** Only Latin letters were judged for nonsense, so that Greek or Russian would not be called garbled.

**Fix.** `crates/text/src/disguised.rs` looks for English under the other letters: one shift that makes many common words, or a word as common as "the" whose letters also make "to" and "of", "that", or "a" and "at".
Counting each alphabet's usual letters was dropped, since a Symbol font keeps the vowels.

**Tests.** `english_in_the_letters_of_another_alphabet_is_garbled`, and further languages in the test beside it.

**Limit.** It takes about 12 words on a page if the letters are shifted, and three times "the" if they are shuffled. Another language in disguise is not told.
