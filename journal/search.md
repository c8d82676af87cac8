# Searching 400,000 names on the reader

## The problem

No server may see a search, so the reader searches its own copy of the catalog. It has to answer at every keystroke,
within 50 ms at 400,000 names, and forgive what people do to case names: they swap the parties, write "vs." for "v",
drop accents and apostrophes, run docket numbers together and mistype. The catalog also changes with every upload, and
`lanternfold search` starts from nothing each time, so the index must be cheap to build and to update.

## Options

- **A full-text engine** (tantivy) brings many crates and an index made for documents, and would still need our own
  rules for dockets and for words run together. Not built.
- **A subsequence matcher** (nucleo) forgives missing letters, but not wrong or swapped ones. Not built.
- **Words, then names** (chosen). Compare each typed term with each distinct word once, which gives a table from word
  to the terms it fits. Then make one pass over all names as lists of word numbers.
- **Lists of names for each word** would make rare words faster. They do not help the slowest searches, a first letter
  or "United States v", which match a large part of the library, and they would have to be kept up at each upload.
  Not built, since one pass meets the target.

## Measured

`cargo run --release -p lanternfold-client --example typing` types 100 cases in each of six ways, and searches at each
of 13,619 keystrokes. The 400,000 names are generated, with skewed party names. One thread of a 32-thread Xeon
(16 cores) that was also running builds. Ranges are over the six ways of typing.

| Version | p50 | p99 | Worst |
| --- | --- | --- | --- |
| First draft: one 12-byte entry for each word, every match ranked in full | 12 to 16 ms | 25 to 47 ms | 63 ms |
| A 2-byte table to rule names out; grades as one `u64`; word order judged only for contenders | 10 to 11 ms | 15 to 40 ms | 61 ms |
| "v" and "no" never run on into the next word (kept) | 8.5 to 12 ms | 13 to 21 ms | 26 ms |

The first index takes 0.55 to 0.68 s. An update after an upload takes 73 to 76 ms, and a search that arrives meanwhile
waits for it, so that one can miss the 50 ms.

Through the reading room's HTTP API, on a running library of 400,000 generated names (`doc-123456`, so 400,000 distinct
words), the test profile and a load average of 40, 37 keystrokes took 6 to 32 ms each. A new room could search 1.1 s after
it started, the catalog's download over loopback included, and held 140 MB.

| Typed | Wanted case first | In the first ten |
| --- | --- | --- |
| Parties | 82% | 98% |
| Parties, reversed | 86% | 95% |
| Two characters swapped in each party | 87% | 92% |
| Docket | 86% | 100% |
| One party and a mistyped docket | 98% | 100% |
| The whole file name | 100% | 100% |

Parties alone cannot reach 100%: the generated library, like a real one, has many cases of "State v." a common name.

## A wrong guess

I blamed the slow tail on ranking a hundred thousand matches, and made ranking cheaper. The worst case hardly moved.
Printing the slowest search showed "Ve". To find Wal-Mart from "walmart", a word that begins a term makes us look at the
words after it, and "v", which begins "ve", is in every name. The benchmark now always prints its slowest search.

## Limits

A word of three letters or fewer must be typed right, since Doe is not Roe. Other scripts are searched through their
transliteration. Abbreviations are not expanded: "Ass'n" does not find
"Association", though a search of three or more words still lists names that lack just one of them, and says so.
