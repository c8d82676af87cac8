# Bug 2210: the page acted on an answer after the person's next click

**Fixed.** CI found it: a test pressed Save and then Library, and once the page went back to "Add or delete". The test was right, and is unchanged.

**Cause.** Every question gave its answer in the dialog's `close` event. A browser sends that later, and on a busy device a click can come first. So a late answer switched the view again.
A late event could also reach the next use of the same dialog, and count as its Cancel: that form then stayed open, and its Save stored nothing, without a word.

**Fix.** `showQuestion` in [`dom.ts`](../../web/room/src/dom.ts) gives the answer at the press, and ignores a `close` of a dialog that is open again. All four questions use it.

**Relatives.**
- After a replacement under another ending, the deletion of the old file switched to "Add or delete", however much later that was. Now the view stays.
- A search of Cited by that ended between the closing and its event opened the dialog again. It now looks at the dialog itself. This one has no test.

**Test.** [`answering.test.js`](../../testing/browser/answering.test.js) holds the event back. Its four tests fail without the fix, in Chromium and in Firefox.

**Cost.** None.
