# Bug 462: the page showed another upload as a long PDF's own text

**Fixed.** It was a remainder of [bug 15](bug-15-another-cases-title.md).

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code. Somebody uploaded notes as `m.pdf.txt`. A tab with an older list showed them under the title of `m.pdf`, as its verified text.

**The cause.** The secret half takes `NAME.txt` by its name, since the index does not say which documents are texts. The page relied on its list for that, and held only the PDF's name against the commits since.

**The fix.** `Reader.isTextAt` does the same for the text's name. If another upload has taken it, the page says that the document has no text of its own, as a new tab does. Nothing is sent.

**Tests.** The one about such an upload in [`long.test.js`](../../testing/browser/long.test.js) failed without the fix. [`recent.test.ts`](../../web/reader/test/recent.test.ts) has the cases. The first case passes.

**Cost and limit.** If commits are missing, as after a long sleep, the page cannot tell. It then shows the document under its name alone, and says that it may be another upload. That was not run in a browser.
A program that uses `orText` has to ask `isTextAt` itself.

**Tried again.** A tester of the fixes, in a review made within the project, apart from the code, found nine cases right in Chromium. That of a frozen tab timed out once, and passed after a change to the script's polling. The caution that it may be another upload never came up.
