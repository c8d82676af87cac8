# Quote and Find work on the document's text, and name an opinion only by a printed head

## The problem

A review made within the project tried the room as a caseworker would, on 598 opinions of the Supreme Court. In the default layout, a sentence that crossed a page
was quoted as "effective assis4 LAFLER v. COOPER Opinion of the Court tance of competent counsel", sometimes with a whole footnote in it. The holding of NFIB v. Sebelius was
credited to one justice. Find denied a phrase by which the search had just listed the ruling. A drag that began or ended on a citation selected to the foot of the page.

These had one cause. Quote and Find read the *screen*, and there were three screens: PDF.js's text layer, reflowed paragraphs, and lines as written. Each had rules of its own, and only one knew what a running head was.

## One text under every layout

| Option | Outcome |
| --- | --- |
| Mark heads and notes in each layout's elements, and go on reading the screen | Not built. A page that is scrolled away has no elements, so a long selection would silently lose its middle |
| Count letters from a page's start to find a selection in the text | Not built. It cannot tell on which side of a dash a selection starts, and reflowing moves the rest of a broken word to the page before |
| **Every text node is a slice of the document's text, and remembers where from** | Chosen. A selection is two places in that text, and a match is a list of such pairs |

`parts.ts` divides each page once into head, body, notes and foot. Reflowing, Quote and Find all take that. Where the layout does not bear a division out, a quotation has `[…]`, as it had before for every one.

The words over a PDF's picture are now rows in the normal flow, with each word spaced out to its printed width. A citation is a part of those rows and no longer a box over them, so a drag through one is an ordinary drag.
That was not quite enough. Chromium drops a selection that begins on the left half of the first letter of something that takes the focus, which a test with a real mouse showed.

## Whose words

We thought that the wrong head had been painted over. Mostly it had not: it is there in text rendering mode 3, which leaves no mark. At least one page of NFIB does paint a white box over it, and draws the right head after all of the body.
`crates/pdf` now leaves out what cannot be seen, in either way, and so do the index and a long PDF's text. Unseen words count only as the reading of a scan.

The old code had 14 patterns that looked for signs of a dissent, and silence meant the court. Every review found another head that it missed (bugs [523](../bugs/bug-523-a-dissent-was-quoted-as-the-court.md) and
[780](../bugs/bug-780-a-dissent-headed-opinion-by.md)). Now silence needs the head "Opinion of the Court", a name needs a head that is wholly one of a few forms, and all else is "opinion not identified".
That costs a remark on every quotation from a brief, and from a court that has no such heads. We took that over a dissent that passes as a holding.

## Hyphens

| Tried | What the corpus showed |
| --- | --- |
| The PDF's own tags, `HyphenSpan` and `ActualText` | Not used. A text has none, so the other rules are needed anyway |
| A document that has soft hyphens means its hard ones, as the old code had it | Wrong: opinions mix both. It kept about 85 hyphens such as "pro-tection" among 431 |
| The document's own words alone, as before | "drugdistribution" and "some-times": a word that is there only once has no witness |
| **The document's spelling, then a word list** | Chosen. The list is SCOWL up to size 50. It replaced our lists of endings and of Latin words |

## What the corpus showed

On 49 opinions as PDFs, with a quotation from the middle of every page and one across every end of a page:

| | |
| --- | --- |
| Pages with a body | 1,774. All have their opinion and their printed number, but for 2 where the line was in a caption, above the opinion's start |
| Ends of pages | 1,723. None has a head in it, and 3 have `[…]`, all in one table |
| Marks left out | 573. The 13 raised numbers that stay are powers and fractions |
| Hyphens at the ends of lines | 9,106 dropped and 346 kept. "jail-house", "rule-making" and "back-pay" are kept, and could as well be one word |

These are the opinions that we mended the rules on, so other courts will fare worse.

The judging of hyphens is model-labelled, from reading the lists. Texts that Poppler extracted with their layout keep two shuffled heads on some pages. Those are "not identified". [Bug 1104](../bugs/bug-1104-quote-changed-figures-and-words.md) has what a sweep of such texts found.

## Find

It looks first for the very letters, in the body, the notes and the heads, each as one run over all pages. Only if there are none does it ask the index's own matcher, in Rust, and then it says "similar".
Showing both kinds at once would have put "offered" among the matches of "offers" for someone who is checking a quotation.
