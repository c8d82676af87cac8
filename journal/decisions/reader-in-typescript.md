# A reader in TypeScript

**Replaced** by [one reader, as WebAssembly](one-reader.md), which keeps its workers, pauses and quiet.

## The problem

A caseworker needed Linux, a compiler and a terminal. A page can be the whole reader, but JavaScript promises no constant time, a
page cannot reach the servers, and its thread also draws the documents. [web/reader](../../web/reader/README.md) is that reader, for a
page and for Node. It was written from the Rust source and then compared with docs/protocol.md. It matched both files of known
answers at the first run.

## What was chosen

**Each half has a worker.** With the secret half on the page's thread, a relay could time how busy the last PDF keeps that thread. So
the page's thread only names the document and receives it.

**The network half holds the clock.** It starts a timer, asks for the secret step, and looks only when the timer fires. If the step is
not done, the pause doubles. One step runs at a time, its pause included, so one retrieval cannot be timed through another.

**The pause is measured on work that has no secret.** One constant is either slow on a good laptop or always overrun on a phone, and
near an overrun the number of doublings depends on the document. Most of the work never touches the name: agreeing 40 keys, and folding the
masks. Each secret step follows one of those and is allowed as long as that took, and at least 8 ms to seal or 10 ms to open a slot.

**One ephemeral key for all 40 queries.** The HPKE package makes one for each recipient, and the protocol's page said that this was
harmless. But a relay's probes use one key, so two servers could tell a page from a probe and lie only to pages. The page is corrected.

**Zstandard is the reference library in WebAssembly.** The small JavaScript decoder, `fzstd`, reserves whatever a frame's header declares, up to
2 GB, and a relay chooses those bytes before their hash can be checked. It also cannot compress, which the text of a long PDF needs.
The price is a file of 252 KB and `'wasm-unsafe-eval'`. This was decided by reading the code, and not measured.

**The index keeps no history.** The Rust reader can search 1,024 snapshots back. This one queries at the newest head that it has
pinned, which is never older than the retrieval's own.

**The catalog is stored as it was sent,** and checked against its hashes whenever it is read. So tabs need no locks, and damage costs only a download.

## Figures

Measured with `bench/browser` in Chromium, over 100/20 Mbit/s and 30 ms, with plain HTTP. The browser, the link and all 42 nodes shared one
32-core machine **with other work, at a load average of 35 to 270**, so the times are rough and probably high. They count from the start of
navigation, on a page that has the package and nothing else. Each cell is the range of the runs.

| | 400,000 cases, 180-byte slots | The same, later | 2,000 cases, 256 KiB slots |
| --- | --- | --- | --- |
| Commit, runs | `77c75bc`, 2 | `804ffbe` and `e18c0a0`, 8 | `804ffbe`, 3 |
| Listing ready, first visit | 2.2–2.4 s | 2.2–3.0 s | 0.9–1.0 s |
| Listing ready, later visit | 0.8–1.1 s | 0.8–1.2 s | 0.4–0.5 s |
| Median retrieval | 148–157 ms | 192–247 ms | 195–204 ms |
| The Rust reader's | 151–171 ms | 146–242 ms | 148–188 ms |
| The difference within a run | −14 to −3 ms | −32 to +58 ms | +16 to +48 ms |

- Retrievals were within the target of 60 ms of the Rust reader in each of these runs, though not on a quiet machine (below). A median is of 11 or 15 retrievals, and of as few as 4 for the
  Rust reader, so the differences are mostly noise. 400,000 names and full slots together were not measured.
- A working search needs an index on top of the listing. The listing alone takes most of the 3 s allowed for a first visit, and **all of the
  1 s allowed for a later one**. Of that second, 0.35 s goes on loading the page and its workers, 0.35 s on reading and checking the blobs, and 0.25 s on parsing.
- The page's process had written to **225 to 229 MB after a first visit and 179 MB after a later one** (2 runs), which leaves too little of 250 MB
  for a search index and a viewer. The listing is 9.3 MB as sent, 46 MB as a section, and 60 MB as text.
- Parsing four bytes at a time (`804ffbe`) took 260 to 310 ms in Node, against 350 to 540 ms byte by byte. The load hid this in Chromium.

The next thing to try, for both misses, is to leave the details in their columns and decode only the rows that are shown, with the search
index stored on the device.

The last column was measured again at `6253562`, three times, on a 32-core EPYC that ran **nothing else**. The listing was ready after 0.75 to 0.77 s
on a first visit and 0.35 to 0.39 s on a later one. The median retrieval took 196, 191 and 182 ms, and the Rust reader's 118, 140 and 119 ms. So the
differences were **78, 51 and 63 ms, and two of the three miss the target of 60 ms**. The Rust reader was quicker than on the busy machine, and the page hardly so.
The 400,000 cases were not measured again with this benchmark; [the page's entry](page.md#search) has whole visits at that size.

## Privacy

The tests show that the kinds, addresses, lengths and headers of all requests are the same for six kinds of name, with and without a failed
verification, and on a simulated clock that the network half acts only at its fixed moments.

**Real timing is not settled.** `web/reader/bench/reactions.ts` times two reactions as a relay would, in Node. In two runs of about 1,100
retrievals, no document stood out (|z| at most 2.1). But on that busy machine neither did its control, a deliberate 2 ms (z of 2.4 and 1.8). So
the runs exclude only leaks of several milliseconds. A run at `c38db2c` on a quiet 32-core EPYC, with 1,400 retrievals, did no better.
No document stood out (|z| at most 1.6), and **the control was missed again** (z of 2.2, where 4 tells two apart). So other work was not the cause. The gaps were
65 ms from pin to query and 44 ms from fold to next pin. The control's median did move by 2.1 ms, but so did those of two documents, by 2.0 and 2.6 ms.
At this spread the control would need some 700 samples of each kind, not 200. [The page's entry](page.md#what-a-relay-can-time) has a run in a browser.

Two wrong guesses were found by reading:

- The document was copied to the caller's thread after the fixed moment, which takes longer for a longer one. It is now moved (`e18c0a0`).
- A renewal fetched the provider's settings and then the token, from the page's thread, so the gap showed how busy that was. It is now
  one request. Its timer still runs on that thread, so the provider could see it fire late while a page is being drawn.
