# Bug 25: a PDF of 1,719 bytes ended the tab, which showed a relay who opened it

**Partly fixed.** That PDF and its near relatives are given up. Limits inside PDF.js are no proof, and we know of one way around them.

**The cause.** Only one stream's bytes were limited, and not what parsing made of them: 33 million empty dictionaries, on a second page that the viewer prepares by itself.

**The fix.** The worker [counts](../web/room/src/viewer/pdf-limits.ts) the values that it parses, and all the streams and pictures of a page together, on every page. The viewer drops what a page was drawn from once it is drawn.

**Tests.** "A PDF is given up if a later page parses to too much", in [`showing.test.js`](../testing/browser/showing.test.js), seen to fail without the fix. The first case passes.

**What is open.** Every page that is in sight keeps its elements, and a PDF chooses how many are in sight. The last test there shows that on a small scale, and is expected to fail. We did not try to end a tab with it.
Fonts, and the text that finding and reflowing gather, add up over pages too, and a picture's own header may claim more than the PDF does. Only a viewer in another process would close them all, and a page cannot ask for one on its own origin.

**Cost.** A page of over 4 million values, such as a very detailed map, is not drawn. Zooming decodes a page again.
