# Bug 25: a PDF of 1,719 bytes ended the tab, which showed a relay who opened it

**Partly fixed.** That PDF is given up, and so is every relative that we found. But limits inside PDF.js are no proof.

**The cause.** Only one stream's bytes were limited, and not what parsing made of them: 33 million empty dictionaries, on a second page that the viewer prepares by itself.

**The fix.** The worker [counts](../web/room/src/viewer/pdf-limits.ts) the values that it parses, and all the streams and pictures of a page together, on every page. The viewer drops what a page was drawn from once it is drawn.

**Tests.** "A PDF is given up if a later page parses to too much", in [`showing.test.js`](../testing/browser/showing.test.js), seen to fail without the fix. The first case passes.

**What added up over pages.** Every page in sight kept its elements, and a PDF chooses how many are in sight. Over 12 now give it up, so PDF.js keeps at most 25. Each may have 8,000 pieces of text, and all together 100,000 more.
The text that finding, reflowing and printing gather, the notes, the fonts and the pictures that pages share each count for the whole document, and printing drops what a page was drawn from.

Reading PDF.js for this found more on a single page: a mask's size and a JPEG's own header were not counted, a long string was copied for each use, and a tree of tags could double at each of 40 levels. All are limited now.

Seven more tests there show the pages in sight, the pieces, the notes, the mask, the header, the strings and the tags, and each was seen to fail without the fix. The limits on fonts, shared pictures, long glyphs, JPEG 2000 and the whole text have no test.

**Fonts, functions and shadings.** A review made within the project, apart from the code, found four more: a font's widths, its heights and its character map are written out for each code of a range, and a function for each sample.
Reading on found another four: a TrueType font whose segments overlap, and three kinds of shading that become a mesh. All eight are limited now. Each has a test in the same file, which was seen to fail in Chromium without the fix.
A tester of the fixes also ended a tab with 24 such functions, in 7,514 bytes. That PDF is now given up. Samples count for the whole document, since functions are kept.

**Long letters in a range.** A tester of the fixes, in a review made within the project, apart from the code, then ended the tab with 1,554 bytes: one range of 65,536 codes, each of which stood for 50,000 letters. A code was counted as 16 bytes whatever it stood for.
Now its letters count too. In Chromium the test of `targets.pdf`, in the same file, passes in a second, and without the fix it hung until we stopped it, twice. The tester's PDF is given up. The letters of codes that are mapped singly or from an array count as well, which has no test.

**What is open.** We did not search all of PDF.js: not the programs in its fonts, or the decoders in WebAssembly, and each search so far has found more. We have no PDF that gets through, and so no test.
Only a viewer in another process would close them all, and a page cannot ask for one on its own origin.

**Cost.** A page of over 4 million values, such as a very detailed map, is not drawn. Nor is one whose shadings have over 3 million corners, or a document with hundreds of fonts that each map every code. Zooming decodes a page again. An honest PDF is given up too if its pages are under about a twelfth of the window's height, or once over a million pieces of its text have been read.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried the last fix on real processes. It held, but **a PDF of 3,181 bytes still ends Chromium's tab** in 6 s, 3 times of 3. It chains 6 cross-reference streams of 30 million entries each, with numbers 300 million apart,
and PDF.js's `readXRefStream` makes an object for each entry, which nothing counts. Calling `limitKept` there has not been tried, and this case has no test yet.
