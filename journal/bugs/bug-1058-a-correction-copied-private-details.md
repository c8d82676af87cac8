# Bug 1058: a correction copied a private document's details to a public one

**Fixed.** Found by a review of filing in the page, made within the project. A clerk pressed Correct… on everybody's `intake.txt`, and chose Family before the form appeared. It showed the details of Family's, and saved them to everybody's.

**The cause.** The form looked the name up in the chosen collection, and saved to the row's.

**The fix.** The form is given one `Version`, shows it, names its collection and saves to it, as in [bug 1003](bug-1003-the-page-overwrote-a-colleagues-work.md). It costs nothing.

**The test** is in `testing/browser/filing.test.js`.
