# Bug 25: a PDF of 1,719 bytes ended the tab, which showed a relay who opened it

**Fixed** by [drawing in fixed memory](../decisions/pdfs-in-fixed-memory.md), which replaced PDF.js and every limit below. The rest of this entry is what came before.

That PDF is given up, and so is every relative that we found. But limits inside PDF.js are no proof.

**The cause.** Only one stream's bytes were limited, and not what parsing made of them: 33 million empty dictionaries, on a second page that the viewer prepares by itself.

**The fix.** The worker counts the values that it parses, and all the streams and pictures of a page together, on every page. The viewer drops what a page was drawn from once it is drawn.

**Tests.** "A PDF is given up if a later page parses to too much", in [`showing.test.js`](../../testing/browser/showing.test.js), seen to fail without the fix. The first case passes.

**What added up over pages.** Every page in sight kept its elements, and a PDF chooses how many are in sight. Over 12 now give it up, so PDF.js keeps at most 25. Each may have 8,000 pieces of text, and all together 100,000 more.
The text that finding, reflowing and printing gather, the notes, the fonts and the pictures that pages share each count for the whole document, and printing drops what a page was drawn from.

Reading PDF.js for this found more on a single page: a mask's size and a JPEG's own header were not counted, a long string was copied for each use, and a tree of tags could double at each of 40 levels. All are limited now.

Seven more tests there show the pages in sight, the pieces, the notes, the mask, the header, the strings and the tags, and each was seen to fail without the fix. The limits on fonts, shared pictures, long glyphs, JPEG 2000 and the whole text have no test.

**Fonts, functions and shadings.** A review made within the project, apart from the code, found four more: a font's widths, its heights and its character map are written out for each code of a range, and a function for each sample.
Reading on found another four: a TrueType font whose segments overlap, and three kinds of shading that become a mesh. All eight are limited now. Each has a test in the same file, which was seen to fail in Chromium without the fix.
A tester of the fixes also ended a tab with 24 such functions, in 7,514 bytes. That PDF is now given up. Samples count for the whole document, since functions are kept.

**Long letters in a range.** A tester of the fixes, in a review made within the project, apart from the code, then ended the tab with 1,554 bytes: one range of 65,536 codes, each of which stood for 50,000 letters. A code was counted as 16 bytes whatever it stood for.
Now its letters count too. In Chromium the test of `targets.pdf`, in the same file, passes in a second, and without the fix it hung until we stopped it, twice. The tester's PDF is given up. The letters of codes that are mapped singly or from an array count as well, which has no test.

**What is open.** We did not search all of PDF.js, and not the two decoders in WebAssembly, which may each take 2 GB. Each search so far has found more. We have no PDF that still ends the tab on a desktop, but expect that one can be made. The last section has a test of what a small device faces.
Only a viewer in another process would close them all, and a page cannot ask for one on its own origin.

**Cost.** A page of over 4 million values, such as a very detailed map, is not drawn. Nor is one whose shadings have over 3 million corners, or a document with hundreds of fonts that each map every code. Zooming decodes a page again. An honest PDF is given up too if its pages are under about a twelfth of the window's height, or once over a million pieces of its text have been read.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried the last fix on real processes. It held, but a PDF of 3,181 bytes still ended Chromium's tab in 6 s, 3 times of 3. It chains 6 cross-reference streams of 30 million entries each, with numbers 300 million apart,
and PDF.js's `readXRefStream` makes an object for each entry, which nothing counted. Now each entry counts, and that PDF is given up.

**Its relatives.** We then read the parsers that do not go through the counted one, and places where one array is copied for each use. All of these now count:

| What swells | Tests, in `showing.test.js` | Chromium's tab without the fix |
| --- | --- | --- |
| Cross-references | `references.pdf` | Ended in 3 s |
| The glyphs of a Type 1 font, which call one long subroutine | `calls.pdf` | Ended in 12 s |
| A compact font's dictionary, a TrueType font's names and its hints | `operators.pdf`, `names.pdf`, `hints.pdf` | Lived |
| Metadata, a function's program, a very long name | `metadata.pdf`, `calculator.pdf`, `token.pdf` | Lived |
| A character map's arrays, and a map from codes to glyphs | `arrays.pdf`, `glyphs.pdf` | Lived |
| One array that many notes, strokes, runs of widths or conditions name | `corners.pdf`, `strokes.pdf`, `runs.pdf`, `layers.pdf` | Lived |

Without the fix none of the 14 was given up in the 22 s that we watched. With it all are, in Chromium and in Firefox.
The limits on a Type 1 font's tokens, on one that is keyed by CID, on a compact font's indexes, on a TrueType map in format 2 and on a glyph's outline have no test.
None of 36 real opinions and 2 manuals came to 4 MB of the 768 that these limits share, when PDF.js read every page under Node. The cost is that a PDF with over 24 MB of metadata, or over 2 million cross-references, is given up.

**Notes that share an array.** A tester of the fixes, in a review made within the project, apart from the code, ended the tab with 8,000 choice fields that share 40,000 empty choices, on a second page. They were read by a way that was not counted, and an empty string cost nothing.
Now every array that is read while a note is made counts 128 bytes a value, by whichever way. Elsewhere each value that is looked up counts against the page, and each string that is decoded has a fixed cost.
`choices.pdf` and `values.pdf`, in `showing.test.js`, were seen to fail in Chromium without that. Layers whose order names each group many times are now given up in 4 s, and not after 30; that has no test.
The text, notes and tags of 36 real opinions and 2 manuals came to at most 3 MB each under Node. The cost is that a PDF whose notes read over 6 million values is given up.
This bounds what a note makes of arrays, and not all of PDF.js.

**Fields that share their resources.** Another tester of the fixes, in a review made within the project, apart from the code, ended the tab with 8,000 text fields that share a dictionary of 30,000 resources, which PDF.js copies for each.
Now each entry of a dictionary that is gone through while a note is made counts as a value of an array does, against the same limit. In Chromium the test of `resources.pdf`, in `showing.test.js`, passes in 2 s, and without the fix had not ended when we stopped it after 110 s. The tester's PDF is given up, and an honest form of 3,000 fields is drawn.

That tester also showed that counting arrays had brought in a refusal: an honest form with one group of 1,300 radio buttons was given up at page 22 of 26, since each button paid for the whole group.
A button keeps nothing of its group, so looking itself up there now counts only against the page. "A form with one large group of radio buttons is drawn" was seen to fail without that, and the tester's form is drawn in full.

**Strings that are copied for each use.** A tester suspected that many links could share one long address. They could: PDF.js makes an address for each, also from the document's base address, and nothing counted them.
And a string is copied for each use whenever the worker sends it to the page, be it a note's kind, a tag's role or a layer's policy. So now we count what comes out, and not each way to it:
the long strings of each note once it is made, and every message before it is sent.

`links.pdf`, `base.pdf`, `kinds.pdf`, `roles.pdf` and `policies.pdf`, in `showing.test.js`, each make 400 MB or more of a string of 100,000 letters. In Chromium none was given up in 25 s without the fix, though the tab lived, and each is within 2 s with it.
The 44 real PDFs that we have, of 1,321 pages, were read in full under Node by one worker, and together stayed within the limits. The cost is that each message is gone through once more, which we did not time, and that a PDF which sends about 200 million letters in long strings is given up.

**The limits are those of a desktop.** They add up to over 1.5 GB, and a value may take more than the 32 bytes that it counts for. Three million nested arrays, in 6 MB, are well within them, and take 550 MB under Node.
Limits that suit a phone would refuse honest scans, of which one picture may take 320 MB. The test in [`pdf-memory.test.js`](../../testing/browser/pdf-memory.test.js) asks for at most 256 MB, and is expected to fail.
