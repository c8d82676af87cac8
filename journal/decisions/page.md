# The page

*The leak between tabs, which this entry leaves open, was real. [timing-a-page](timing-a-page.md) has what was done about it.
[a-quicker-page](a-quicker-page.md) returns to the missed targets, and [reading-with-links](reading-with-links.md) to details and printing.*

## The problem

The [first reading room](reading-room.md) needed Linux and a terminal, and drew PDF pages as pictures in the local program. A review with
598 real opinions found that 35 pages printed as 36 blank sheets, that soft hyphens drew as boxes in 130 of 467 PDFs, that finding missed
phrases across lines, that pages stretched on a phone, and that there were no page numbers and no links. With [the reader in the
page](reader-in-typescript.md) there is no local program to draw anything, so the page needs a viewer and a search of its own.

## The viewer

A browser's own PDF viewer runs scripts and follows links, so we use PDF.js. It normally fetches its worker, fonts, character maps, image
decoders and icons when a document needs them, which would tell the page's host what kind of document is open. So all of them come in one
file of 1.9 MB, no retrieval starts until that has arrived, and the policy lets no image or font come from any address. To see that the
test of traffic can fail, we built a page that made one request when it needed a character map. The test named that opening.

The build changes two lines of PDF.js, and fails if either is gone. One bounds what a stream may unpack to, since 66 KB can hold 4 GiB and
a tab that dies is visible to a relay. The other keeps soft hyphens, which PDF.js drops, so that finding can join the word that they break.

A long PDF opens as its text. The first room asked before it sent anything, but a relay sees the same either way, and most people want to
read. A long document that has no text still costs one plain retrieval, so every choice in the list does.

## Search

It is a port of the [command's search](search.md), in a worker, on the listing's bytes. Both pass one file of cases, and a browser test compares
them on 6,000 generated cases. The first version (`1642071`) cut the listing into words at every visit, and kept a string for each distinct word.
The second (`ba3ebb5`) keeps the cut listing in IndexedDB, holds the vocabulary in typed arrays, and drops a title that its name repeats.

Measured in Chromium with `testing/browser/run bench`, at 400,000 generated cases, over a simulated line of 100/20 Mbit/s and 30 ms
(HTTP/1.1, no slow start). It ran on **one 32-core machine that was overloaded by other work** (load average 60 to 210), with the library on it
too. So the times are rough, and the two columns had different loads. "Slowed" pauses every process of the browser for three quarters of the time.

| | Target | `1642071`, one run | `ba3ebb5`, two runs |
| --- | --- | --- | --- |
| First visit to a working search (16 MB with the index and the viewer) | 3 s | 4.6 s | 2.8 and 3.4 s |
| Later visit | 1 s | 2.7 s | 1.0 and 1.2 s |
| First visit, slowed | 6 s | 13.1 s | **9.5 and 9.7 s** |
| Later visit, slowed | 2 s | 9.7 s | **2.9 and 3.3 s** |
| A key to its results: median, 95%, worst | 50 ms | 53, 119, 143 ms | 40, **85, 133 ms** |
| The same, slowed | | 215, 457, 609 ms | 164, 359, 515 ms |
| The page's process just after an opening | 250 MB | 351-362 MB | **275-292 MB** |
| The same 20 s later | 250 MB | 248-267 MB | 193-211 MB |
| Verified bytes to the first page of 30 real opinions, in a small library: median, worst | 300 ms | | 213, 285 ms |
| The same, slowed | | | 858, 1,286 ms |

The figures in bold miss their targets, and the two visits at full speed sit on theirs. A search reads every document's words, and a common
word such as "state" then has it judge a large part of them closely. Typing is never held up, since that happens in the worker. An inverted
index would be the next thing to try, at a cost in memory. A first visit spends about a second of processor time in cutting words.

The visits were measured again at `c38db2c`, twice each, on a 32-core EPYC that ran **nothing but the library and the browser**. They were
no quicker, so other work does not explain the misses. The processors differ, though: the figures above are from a Xeon.

| | Target | Full speed | Slowed (twice the time is allowed for a visit) |
| --- | --- | --- | --- |
| First visit to a working search | 3 s | **3.3 and 4.1 s** | **9.8 and 11.2 s** |
| Later visit | 1 s | **1.2 and 1.3 s** | **3.6 and 4.2 s** |
| A key to its results, of 304: median, 95%, worst | 50 ms | 49, **114, 184 ms** | 162, 424, 511 ms |
| The page's process just after an opening | 250 MB | **281-292 MB** | **259-279 MB** |
| The same 20 s later, once for each kind of visit | 250 MB | 195 and 211 MB | |

## What a relay can time

The same benchmark, at `ba3ebb5`, opens five kinds of document in random order, 20 times each, and times the gap between a pin and its queries.
It does so for the opening itself, and for a second tab whose pin the relay holds back until the first tab is drawing. Medians, on that same machine:

| | Text | Short PDF | PDF of 90 pages | Failed verification | Missing | Shuffled names differ as much in |
| --- | --- | --- | --- | --- | --- | --- |
| The opening itself | 26.3 ms | 28.0 | 28.3 | 25.4 | 24.6 | 96% of shuffles |
| The other tab | 27.1 ms | 25.0 | **35.7** | 24.7 | 25.9 | **1.0%** |

The first row shows nothing, although 20 samples would miss a difference of a few milliseconds. **The second is probably a leak.** No thread is
shared: a test blocks the page's thread and sees the queries leave. We take the cause to be the processors, which drawing a PDF uses more than
showing a text does, and which had no time to spare. It needs a person who opens documents in two tabs within seconds, and it tells a kind of
document and not a name. It is not mended, and the [threat model](../../docs/privacy-in-a-browser.md#readers-in-a-browser) lists it.

One run at `6253562` on the quiet EPYC, with 30 openings of each kind, did not settle it:

| | Text | Short PDF | PDF of 90 pages | Failed verification | Missing | Shuffled names differ as much in |
| --- | --- | --- | --- | --- | --- | --- |
| The opening itself | 32.4 ms | 37.6 | 36.0 | 36.0 | 36.2 | 5.7% of shuffles |
| The other tab | 37.1 ms | 41.8 | 41.1 | 36.8 | 36.4 | 8.9% |

Neither row is beyond chance. But in the other tab both PDFs were again the slowest, by 4 to 5 ms, so an idle machine is not shown to be safe.

## What we guessed wrongly

- **That a shared head protects every tab.** A tab whose catalog was older than that head accepted a longer fork, because only heads of equal
  number were compared. The browser test of a rolled-back library found it. The way to a new head must now lead through the shared one.
- **That the page under `open` remembers what the command did.** A new port is a new origin, with empty storage. The page now asks the command
  for its newest snapshot, and for any history that it has refused.
- **That a seventh paused server refuses a read at once.** A read that starts in that instant decodes from 33 answers, and is exact.

## Left undone

An upload in the page takes details from a PDF's `Title` alone, where `put` also reads the heading. Safari and real phones were not tried.
