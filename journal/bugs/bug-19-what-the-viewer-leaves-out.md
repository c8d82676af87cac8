# Bug 19: a large scan was a blank page, and a sound PDF was called damaged

**Fixed.** The page says so whenever it knows that it shows less than the document has.

| What happened | Cause | Now |
| --- | --- | --- |
| A scan of over 80 million pixels was white, under "Verified" | PDF.js drops such a picture with a warning that nobody sees. So it does one that it cannot decode | "Part of this PDF cannot be shown here", and the rest is drawn. Likewise if a page's drawing or its text fails |
| A sound PDF was "damaged" after 30 s behind another tab | The limit ran while a hidden tab drew nothing | It runs only while the tab is seen |
| Reflowing left out later scanned pages and filled-in fields | Only the first four pages were judged | A line above every reflowed PDF says what is left out, and each page with little text is marked. The text of a long PDF says so too |

**Tests.** Two in [`showing.test.js`](../../testing/browser/showing.test.js), both seen to fail without the fix. Both first cases pass.

**Cost.** One line of a phone's screen. Such a scan is still not drawn, and must be saved to be read.
