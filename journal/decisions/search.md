# Finding a case among 400,000, on the reader

[The guide](../../docs/search.md) describes the algorithm. This is why it is so.

## The problem

No server may see a search, so the reader searches its own copy of the catalog, within 50 ms at every keystroke. The first
version (88e7430) searched names alone and treated every typed word alike. Tried on real opinions, it found none of 459 under
the Court's own file names, found nothing for a pasted "Lafler v. Cooper, 566 U.S. 156 (2012)", showed the neighbours of an absent
docket number as found, and could not page. A search also waited about 75 ms for any update of the index.

## Choices

- **One pass over lists of word numbers** (kept from the first version). Each term is compared with each distinct word once.
  Lists of documents for each word would speed up rare words, but not the slowest searches, which match much of the library.
  A full-text engine such as tantivy would still need our rules, and could not be ported to a browser. Neither was built.
- **Everything is a phrase.** A docket number, a citation, an abbreviation's full words and "walmart" for Wal-Mart are all runs
  of known words, worked out from the query. So the index holds only plain words, and 400,000 docket numbers add few to it.
- **Numbers are exact.** The first version forgave a slip in a docket number. But the next number is another case, and
  a list of names on standard output has no room for a mark. We gave up finding a mistyped docket number on its own.
- **Not knowing is not disagreeing.** A slip opinion has no citation. So a typed citation counts against a document only if that has
  a different one in the same reporter. The price: any case of that title whose citation is unknown counts as a match.
- **No weights from word frequencies.** A document's cost depends on it alone. A cursor therefore stays valid while the
  library changes, and the index can be cut into parts without changing a result.
- **An index never changes.** An update shares the old parts and adds a small one, so no search waits for it.
- **Details from a list first, then the PDF's `Title`, then its heading.** The `Title` has the short name that lawyers cite,
  and the heading has the parties in full. The PDF's creation date is not used: in the opinions at hand it is one to four days early.

## Speed

All figures are measured on one 32-core machine that was also running builds (load 22 to 30), so they are rough.
`cargo run --release -p lanternfold-trial --example search` types 20 of 400,000 invented cases in each of seven ways, 4,505 keystrokes in all,
while other threads build the index anew without pause. Ranges are over the seven ways.

| Version | Building | p50 | p99 | Worst | Result 200,000 of "v", by offset |
| --- | --- | --- | --- | --- | --- |
| 79ca9ca on one thread, as 32d6a5d always searched | 762 ms | 14 to 33 ms | 25 to 45 ms | 50.4 ms | 51 ms |
| 79ca9ca on 8 threads | 175 ms | 3 to 12 ms | 8 to 27 ms | 41 ms | 63 ms |
| 2a02647 on 8 threads, sorting only the page (kept) | 182 ms | 4 to 8 ms | 10 to 16 ms | 25 ms | 24 ms |

One thread left no margin, so a large library is searched on up to 8. A device with one core is at the limit.

On a running library of 400,000 such cases (2a02647), 704 keystrokes through the HTTP API took 6 ms at the median and 19 ms at worst
while 159 uploads landed. Listing the whole library by cursor took 4 s and gave each name once. The process held 290 MB.

**A single `lanternfold search` misses the 50 ms.** It took 0.35 to 0.47 s, of which 0.2 s is starting, refreshing and reading the listing
(as `ls` does), and most of the rest is building the index. Keeping the index and an unpacked listing on disk would remove most of
both, at the price of a second stored format. That was not built. Programs that search often should use the API.

## What is found

`bench/titles FOLDER…` uploads PDFs under meaningless names among 1,000 invented cases, and searches for the case name in each
`Title`. At 2a02647, with 44 Supreme Court opinions of 2009 to 2015:

| Uploaded | First | Among the first three |
| --- | --- | --- |
| As they are | 44 | 44 |
| With their metadata removed, so that only the heading is left | 44 | 44 |

The reading of headings was then tried on 144 other opinions of that court, as text. At f3018c4, 142 got a title and the right docket number and
year, and four of those titles had a word parted at the end of a line. With both faults mended, all 144 have theirs.

**No real PDF of a lower court was at hand.** Their headings are tested on 10 invented first pages in the layouts of federal
appeals, district and state courts (`guessing/headings.txt`). Expect misses on real ones.

Among the 400,000 invented cases, a title alone put the wanted case first for 17 of 20, since many cases share a title such as
"State v." a common name. With the year, or any number, it was always among the first three.

## Wrong guesses

- In the first version, a slow tail was blamed on ranking many matches. Printing the slowest search showed "Ve": "v" begins it and is in
  every name. The benchmark now always prints its slowest search.
- More threads were expected to help deep pages too. They made them slower, because the parts' results were merged by sorting names.
- A line that starts with "OF" was taken to go on with the court's name. It may as well go on with a party's.

## Limits

A word of three letters or fewer must be typed right, since Doe is not Roe. Other scripts are searched through their
transliteration. The abbreviations, reporters and headings are American. The text of documents is not searched.
