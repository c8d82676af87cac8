# Bug 1003: the page overwrote a colleague's replacement or field

**Fixed.** Found by a review of filing in the page, made within the project. Two clerks found one document, and one replaced it. The other's Replace… or Delete… then took that version away, and both saw success.
And after a refused correction, Back to the form erased a field that only the colleague had filled in.

**The cause.** The rows shared one snapshot's number, which each refresh moved on although no row showed a change. The form was filled again from all of the refused try.

**The fix.** A `Version` holds collection, name and snapshot, and every question takes one and gives a change of that one. A row keeps the version that the search first showed, until the clerk changes it or searches again.
The form merges three ways, also within the lists of citations and own fields, and marks what both have changed.

These had the same cause, and went with it:

- Store it, after a deletion, took the snapshot at which it was pressed, and so replaced whatever had the name by then.
- In a large library, Replace it described the index's version, or one "of 0 bytes", and replaced the newest. It now says when the index does not have the document.

**The cost.** A row that has stood for long may be refused once over a change that does not matter, and then offers to go on.
In a large library, a document whose details are newer than the index cannot be corrected, or replaced by a file of another kind, until that has caught up.
Comparing sizes and details, to move a row on when nothing has changed, would not do: two versions can agree in both.

**The tests** are in `testing/browser/colleagues.test.js`, and the last of `large.test.js`.
