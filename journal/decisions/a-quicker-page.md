# A quicker page

## The problem

At 400,000 names the page [missed its targets](page.md#search) for a first and a later visit, for a keystroke and for memory, on a quiet machine too.
Everything below was **measured on one 32-core machine that other work overloaded** (load average 40 to 120), with generated names, so times are rough.

A profile and a record of the requests showed where it went:

| | Before |
| --- | --- |
| A later visit, 1.2 to 1.3 s | 0.6 s to start three workers, 0.4 s to unpack and hash 46 MB, and 0.25 s to spell it out as rows |
| A first visit, 3.2 to 3.4 s | 0.8 s to start, 1.4 s to download, and 1.1 s to spell out the rows and cut them into words |
| A key, 31 ms in the middle and 88 ms at 95%, under Node | 20 ms to read every row's words, and then a close look at each row that has a common word |

## What work is now avoided

- **A later visit unpacks nothing before it searches.** The device keeps the rows and their words as they are in memory, as blobs, and the search worker reads them while the reader's
  workers start. It costs about 100 MB of disk. Until the reader's own copy has been read, a moment later, the list is the last visit's.
- **A key reads only rows that have one of its words,** through postings, and a phrase by its rarest word. Most rows with a common word are counted without a close look, since their marks show
  that they cannot be among the first 30. Under Node that took 6 to 10 ms in the middle and 23 to 48 ms at 95%. All 191 searches of the trial gave the same results as before. The postings take 0.1 s to build, just
  after the first list is shown, so a key that is pressed in that instant waits for them.
- **The viewer's 2 MB are fetched after the catalog,** and a title that its name repeats is no longer cut into words twice.
- **Memory.** A court's name is held once (14 MB less), and postings are 16-bit steps (about 13 MB, where whole numbers took 24). Chromium kept the 46 MB that were posted to the search worker
  until its next collection, although we had detached them. Posting them on to a closed port frees them.

| `testing/browser/run bench`, [one run each](../../bench/results/page-visits-busy.txt) | Target | Before (`39714d2`, load 45) | After (`ba24831`, load 100) |
| --- | --- | --- | --- |
| First visit, and the page's processor time | 3 s | 3.3 s, 3.3 s | **3.2 s**, 3.2 s |
| The same visit, slowed | 6 s | 14.0 s | **12.0 s** |
| Later visit, and the page's processor time | 1 s | 1.4 s, 1.4 s | 0.54 s, 0.9 s |
| The same visit, slowed | 2 s | 4.5 s | **2.7 s** |
| A key to its results, 95% | 50 ms | 105 ms | 40 ms |
| Memory after typing and an opening, first and later visit | 250 MB | 275 and 266 MB | **288 and 265 MB** |

The figures in bold miss. Without the typing, memory went from 290 and 261 MB to about 246 and 218 MB. We blamed the difference on a table of 0.8 MB that each key made, and now reuse it. That was a wrong guess:
a further run (`880984f`, load 125) gave **291 and 270 MB**, and we do not know what typing leaves behind. That run's visits took **3.5** and 0.83 s, or slowed **13.9** and 1.9 s, and a key **57 ms** at 95%.
So the keystroke and the slowed later visit lie on either side of their targets here, and need a quiet machine.

## What failed, and what is left

- We expected the repeated title to halve the cutting. It saved perhaps a quarter, which is within this machine's noise.
- Asking for the page's shared script a round trip earlier saved about 20 ms, and was taken out again.
- A first visit still spends about 3 s of processor time. To meet the slowed target, the cutting would have to overlap the download, which the listing's columns prevent, or be shared among several workers. Neither was built.
