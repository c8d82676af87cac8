# One parser of citations

## The problem

Five pieces of code read citations: the index, the index of names, the query, the guessing of details and the viewer's links. Each had its own idea of one.
A review made within the project showed what that cost. The index knew 90 reporters and one form, so Cited by missed most state and neutral citations without a word. `217 *96 Mass. 408` counted as `96 Mass. 408`.
`5 U.S. 1` was an exact match for a title with `5 U.S. (1 Cranch) 137` ([bug 721](../bugs/bug-721-a-case-and-its-own-citation.md)). A `¶` became the letter P, and so a word that the case lacked.
A ruling that was stored twice was cited by nothing, since a name had to fit one document alone.

## Options

| Option | Why or why not |
| --- | --- |
| eyecite's way: a regular expression for each edition | Not built. It needs a regex engine and 1,368 editions' patterns in a browser's module, and does not read across a star page or a line's number |
| Any words between two numbers, as the index of names had it | It cannot know that `Wn.2d` is `Wash. 2d`, and takes statutes and dates for cases |
| **Tokens, a few forms, and a table from reporters-db** | Chosen. The table is 24 KB, or 9 KB compressed, since it keeps only letters and leaves series to the parser |

A reporter that is not in the table is still read by its shape, so Cited by finds the same letters, and the search says that it was not understood. Typed text and running text differ in one switch:
running text must have capitals and spaces, or `5 or 6` and `1A. 4` would be citations.

A typed citation now matches only the parser's words in the index of names, never plain words. That, and not a further rule about parentheses, is what ends bug 721.

## Figures

`bench/citations`, against eyecite 2.7.8, whose answers are not all right either:

| Texts | Both find | Only eyecite | Only ours | With parties and a year: eyecite, ours |
| --- | --- | --- | --- | --- |
| eyecite's test sentences | 110 | 5 | 1 | 33, 36 |
| 144 opinions of the Supreme Court | 8,067 | 7 | 47 | 4,199, 4,486 |

eyecite's 7 all have a comma or a footnote's mark where we want none, and only three of them are full citations. `550 U. S., 556` is as often a short form that lost its "at", so we leave it. Its 5 are a Roman page, such a comma,
a loose-leaf service without a volume, and two spellings that may mean several reporters. Ours are mostly `FCC Rcd.`, `MSPR` and neutral forms with dashes. The first run had 54: the others were `p. 1A. 4`, parts of web addresses and the like, and
the parser was mended on those same texts, so the last column but one is not a blind figure.

Cited by, asked of each of 194 real documents of which a few are stored twice, gave 88 pairs before and 117 after. It gained 32, for copies and for `ante` and `post`, and lost 3 to `al-⏎Kidd` and `Dist. #1 v.`, whose forms then became tests.

Search by name over 400,000 invented cases, one thread, on a busy machine (`--example search`):

| | Before | After |
| --- | --- | --- |
| `v`, and `s` | 30 to 48 ms, and 20 to 36 | 19 to 22 ms, and 11 to 20 |
| A keystroke of a docket number, median | 34 ms | 14 ms |
| Building the index | 0.85 s | 1.1 to 1.3 s |

The first row comes from judging a single term by a table, without a closer look. The second comes from filing a phrase under its rarest word and not its first, which was `No`.

## What failed

- Running the parser on every name and citation made building take 2.4 s. Skipping names in which no number is followed by a word gained little (2.2 s), which was a wrong guess. Asking the parser once for each
  spelling of a reporter gave the rest.
- reporters-db has `Ill. (Breese)` as a spelling of `Breese`, which hid the other half, and `N.Y.Cr.R.`, which has the letters of New York's regulations. It also has `At.`, `In.` and `Mar.` The script leaves these out.
- The table's spellings lose their periods, so `Pac.` met `Pa. C.` A short list in the script settles such clashes.

## Copies, and courts

Two documents with one caption and year are copies if no detail differs and they share a docket number, a citation, their text, or a title and a day. The docket number alone would not do: a decree has its opinion's.
Where they are not copies, what cites the name is a near miss for both, so Cited by no longer says "none".

The court filter matched words, so `Va.` passed West Virginia and `Miss.` began Missouri. It now takes the last state that a court names, and whether it is a federal circuit, and requires those to agree.
