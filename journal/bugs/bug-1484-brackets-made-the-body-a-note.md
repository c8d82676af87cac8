# Bug 1484: a line that began with brackets made the rest of its page a footnote

**Fixed.** A review of the fix of [bug 1104](bug-1104-quote-changed-figures-and-words.md), made within the project, found it.
A quotation lost the lines from "[a] tenant" to the page's end in silence, and a ruling's paragraph [3] was cited as "n.3".

**Cause.** Any letter or number in brackets at a line's start surely began the notes, if the page had it further up.

**Fix.** Brackets begin the notes only in a document of one page, as Word files and web pages are, and never within a sentence. Each paragraph with that label needs a mark of its own above, and if more labels follow, so does one of the next two.
Years are no labels, nor are letters other than small Roman numbers.

**Tests.** `web/room/test/exactness.test.ts`, and the cases `1484-…`.

**Cost.** Notes that are lettered `[a]`, `[b]` count as body, and their marks stay in a quotation.
