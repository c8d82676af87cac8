# Bug 230: `restore --writer` left a PDF without its text, and said nothing

**Fixed.** The true text is looked for among all the thief's last writes to its name.

**How it showed.** A thief deleted a long PDF's text, a clerk uploaded the PDF again, and the thief deleted or replaced the new text. The undoing took the name for one that should be empty.

**The cause.** A text leaves no entry when it arrives with its PDF, so the thief's two writes looked like one run. Only what the first displaced was considered, and that belonged to the earlier PDF.

**The test** is `undoing_a_thief_brings_back_a_text_that_came_between_their_writes`, which was seen to fail without the fix. The fix costs nothing.

**Tried again.** A review made within the project, apart from the code, read the rule with lost pages between a PDF's entries and its text's, and ran the tests. That held.
