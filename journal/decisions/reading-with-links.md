# Reading with links, on any screen

## The problem

A review with 598 real opinions found that citations were not links, that Back left the room, that a PDF's text was 7 px high on a phone, that long
opinions were wrapped twice in monospace, and that the page and `put` guessed different details. All figures here are measured, on 188 opinions of the
Supreme Court, 144 of them as text.

## When a citation is looked up

| Option | For | Against |
| --- | --- | --- |
| When the document is shown, so that only cases in the library look like links | No dead ends | An opinion has 41 citations on average. At 400,000 names the lookups are work whose length tells of the document, and could outlast [the quiet second](timing-a-page.md) |
| **When it is clicked** | A document causes no work and no traffic | A link may lead only to a notice |

We chose the second, and did not build the first. Slip opinions do not print their own citation, so most links must be resolved by name. A case opens at once only if it is listed
under the citation, or is the only one of that name *and* year. A name alone is not enough: *Berghuis* cites the *Davis v. United States* of 1994, without its year in the
syllabus, and there is another of 2011. Searching the text for a citation takes a second click, since others can see a search.

## Back and Forward

Browsers write each entry's address, title and state to disk. So an entry's state is a number, and what it stands for is in memory. That leaves the count of openings on disk,
which a relay knows anyway. Three fixed entries, with the page returning to the middle one, would hide the count too, but Back could then never leave the room. A place is a page and
a part of it, so it holds when the form or the width changes. Twelve documents stay open, which is at most 48 MiB.

## Reflowing

One function turns lines into paragraphs. It serves text files, the stored text of a long PDF, and PDFs, whose text is first laid out as lines. Running heads and footnotes stay on their
page and are only marked, so no word can be lost. The slowest of the 144 texts took 0.1 s, on a busy machine. A PDF gives four pages at once and the rest at the first scroll, to stay within the quiet.

Most of the texts were extracted by a program that dropped the hyphens of broken words ("interro", then "gation"). There is no dictionary in the page, so the document's own words decide,
with a short list of endings and prefixes. To measure that, we took the texts that had kept their soft hyphens, removed those, and compared the two results.

| | Broken words | Left in two, or a compound's hyphen lost | Wrongly joined |
| --- | --- | --- | --- |
| First rules | 3,926 | 440 | 42 |
| With "de novo" and "en banc" left alone, and brackets ignored | 3,926 | 387 | 7 |

The rules were tuned on those same texts, so expect worse on others. We had guessed that only the document's words would be needed, but "hav[ing]" taught it that "ing" is a word.
Italics are lost, and two columns are read in the order in which they are drawn. The original layout is one click away.

## One implementation of details

| Option | Against |
| --- | --- |
| Port the 340 lines of Rust to TypeScript, with shared cases | A twin to keep, and JavaScript's regular expressions can take exponential time on a hostile PDF |
| Compile the Rust to WebAssembly | Building and checking the page would need Rust |
| **The librarian guesses, from 16 KiB of plain text that the writer sends** | A node runs guesswork on a writer's text, and a panic there would stop it. 20,000 generated headings caused none |

Only the third was built. The two writers still extract a PDF's text with different libraries, so an odd PDF can give different details.
A correction is a write without a document. Retrieving and putting again would have undone any upload that came in between.

The 52 lower-court PDFs that gave junk titles were not at hand. The rule that a court's paper never takes a `Title` that names no case was tested on invented ones only.

## A day's research

One script of tasks was run on the 188 opinions in Chromium and in Firefox, at 1280 and at 390 px, and its screenshots were looked at. It was done by the page's own author,
and not on a real phone or in Safari. The tasks were to search by subject and by phrase, follow a citation in a PDF and in a text, ask what cites a case, quote, and open the form for corrections.
"ineffective assistance plea bargain" gave *Lafler*, *Frye* and *Padilla*, in that order, and *Lafler*'s link to *Padilla* opened it. All 188 had a title.

| Seen | Done |
| --- | --- |
| Words that match no name, and then Enter, did nothing. A phone has no Shift+Enter | Enter moves to **Search the text**. It does not search, since what is sent would then depend on what was typed |
| The welcome said that searches stay on the device, and not that the text can be searched | Reworded |
| A page's number ran into its running head ("3Cite as") | A line's pieces are put in order from the left |
| The last line of a block quotation became a paragraph, and the caption ran into the syllabus | Mended |
| On a phone the heading and a warning took a third of the screen | Both are shorter |
| A document that was opened at a phrase put the focus in a field, which brings up a phone's keyboard | Focus stays in the document |

Left as they are:

- A search for words that are not in quotes opens a document at its top, and results have no snippets.
- The stored text of a long PDF has no indents, so a paragraph whose last line is nearly full runs into the next.
- `id.`, `supra` and "*Lafler v. Cooper*, post" are not links, and so **Cited by** misses that *Frye* cites *Lafler*.
- A printed PDF is still a picture of each page, now with its text beneath. Printing the reflowed text gives text alone.
- The page indicator and a quotation give the file's page. The printed number is in the running head.
