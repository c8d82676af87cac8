# Bug 25: a PDF of 1,719 bytes ended the tab, which showed a relay who opened it

**Partly fixed.** That PDF is given up, and so is every relative that we found. But limits inside PDF.js are no proof.

**The cause.** Only one stream's bytes were limited, and not what parsing made of them: 33 million empty dictionaries, on a second page that the viewer prepares by itself.

**The fix.** The worker [counts](../web/room/src/viewer/pdf-limits.ts) the values that it parses, and all the streams and pictures of a page together, on every page. The viewer drops what a page was drawn from once it is drawn.

**Tests.** "A PDF is given up if a later page parses to too much", in [`showing.test.js`](../testing/browser/showing.test.js), seen to fail without the fix. The first case passes.

**What added up over pages.** Every page in sight kept its elements, and a PDF chooses how many are in sight. Over 12 now give it up, so PDF.js keeps at most 25. Each may have 8,000 pieces of text, and all together 100,000 more.
The text that finding, reflowing and printing gather, the notes, the fonts and the pictures that pages share each count for the whole document, and printing drops what a page was drawn from.

Reading PDF.js for this found more on a single page: a mask's size and a JPEG's own header were not counted, a long string was copied for each use, and a tree of tags could double at each of 40 levels. All are limited now.

Seven more tests there show the pages in sight, the pieces, the notes, the mask, the header, the strings and the tags, and each was seen to fail without the fix. The limits on fonts, shared pictures, long glyphs, JPEG 2000 and the whole text have no test.

**What is open.** We did not search all of PDF.js: not its functions, shadings or character maps, or the decoders in WebAssembly. We have no PDF that gets through, and so no test.
Only a viewer in another process would close them all, and a page cannot ask for one on its own origin.

**Cost.** A page of over 4 million values, such as a very detailed map, is not drawn. Zooming decodes a page again. An honest PDF is given up too if its pages are under about a twelfth of the window's height, or once over a million pieces of its text have been read.
