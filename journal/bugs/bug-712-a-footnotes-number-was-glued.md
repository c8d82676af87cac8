# Bug 712: a footnote's number became a part of its first word

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code, on real processes. Of 146 phrases from the start of a footnote 52 were missed, in 22 of 44 real PDFs, as `13Paternoster`. And `Section 1983` with a raised 4 was read as `Section 19834`, also in the text that is stored beside a long PDF.

**The cause.** A PDF draws a mark as plain digits with no space. Only those at a word's end were left out.

**The fix.** The text is also read without up to three digits that begin a line and stand before a capital. Small raised digits that follow a digit are written as raised, so that they are known as a mark.

**Tests.** `a_phrase_is_found_from_the_first_word_of_a_footnote` and `a_raised_mark_does_not_become_a_part_of_the_number_before_it` were seen to fail without the fix.

**A fault of the fix.** Another tester showed that it took the digits out of all other readings too, so that `"sued 3M Company"` was missed on pleading paper. It is now a reading beside them. Two more cases of the first test were seen to fail without that.

**Cost.** Such a text is gone through up to four more times. `"Section A"` also finds a `Section` whose `12A` begins the next line. A text that was stored before stays as it is until its PDF is uploaded again.
