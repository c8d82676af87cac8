# One reader, as WebAssembly

## The problem

The reader and the search existed twice: in `crates/client`, and in 9,800 lines of TypeScript for the page. Of 128 commits to the TypeScript, 69 also changed the Rust,
and every change to the wire waited for both. The two had drifted: each had rules for retries, and for what a device remembers, that the other lacked.

## The options

| | For | Against |
| --- | --- | --- |
| Keep both | A second implementation checks the first | Each change is made twice. The vectors in Python already are an independent check |
| One instance of WebAssembly | The client runs as it is | Decoding would share a thread with the connections, and a relay could time it |
| Threads in one instance | The client's own pools would do | They need shared memory, so a page with cross-origin isolation, which breaks the window for signing in. And an unstable compiler |
| **An instance for each half** | No thread is shared, as before | Orders and replies must cross as bytes, and the index is copied for each new snapshot |

## What was built

[`apart.rs`](../../crates/client/src/apart.rs) has the two ends, and is compiled on every platform. [`crates/wasm`](../../crates/wasm/src/lib.rs) binds them, and adds calls over `fetch` and their pace.
TypeScript keeps the interface, sign-in, the fixed pauses and the storage.

- **Queries are sealed in the network half,** as in the command. The secret half only aims and opens, one step at a time with its pause, so that no aim can be timed through an opening.
- **The pauses are still measured on work without a secret.** Aiming used to follow sealing. It now follows a look-up of a public name, and gets six times as long, or 8 ms.
- **The masks come from the browser's own AES.** In a prototype, opening 256 KiB took 28 ms with AES in WebAssembly and 8 with WebCrypto's, and 45 against 10 with 6 servers down.
- **The client's clock stands still** while a quiet holds an operation up, and while the worker computes. The old reader had a rule for each of these in its retries. The client needs none.
- **The tests have no decoder.** They read and forge messages as JSON, through the Rust types.

## Figures

A `get` of 256 KB among 96 documents, on loopback, with both readers following the same library. Twenty each, in turn, on 5 cores of a busy machine. Least, median and worst, in ms.

| | TypeScript | WebAssembly |
| --- | --- | --- |
| Chromium, all up | 45, **49**, 60 | 38, **42**, 58 |
| Chromium, 6 down | 56, **73**, 104 | 43, **50**, 76 |
| Firefox, all up | 48, **69**, 103 | 53, **62**, 75 |
| Firefox, 6 down | 86, **115**, 150 | 60, **76**, 104 |
| A visit's first, all up, in Chromium and Firefox | 65 and 62 | 66 and 65 |
| Lines of TypeScript | 9,804 | 2,470, and 1,687 of Rust in `crates/wasm` |
| Download for reading and searching | 0.38 MB with gzip | 1.11 MB with Brotli, 1.46 MB with gzip |

The aim was 1.3 MB. With gzip the module was 1.20 MB until other work joined it, among it the tables that guess a file's encoding, which the viewer's module has too.
The built-in host now sends Brotli. The settings for nginx still send gzip, and so miss the aim.

At 400,000 names, in Node on the same busy machine, indexing takes 2.1 s, and starting from the kept index (112 MB) 0.35 s.
Over 228 keys, a search took about 21 ms at the median and 53 at worst, where the aim was 50. That leaves out drawing, and has not been measured on a quiet machine.

The page's hash was the same from two folders. The decoders' mutation tests pass at 32 bits, compiled for i686 and not as WebAssembly.

## Constant time

An engine may compile WebAssembly's `select` to a branch. V8 on x86-64 does not: both of its compilers gave a conditional move. We could not look at other engines or processors, so selections by a secret
are now arithmetic under a mask that the compiler cannot see through ([`select.rs`](../../crates/protocol/src/catalog/select.rs)).
Reading the module then showed one more: LLVM had turned the scan of the index, which was written as `index & mask`, back into a `select` for every slot. It now hides the shift that makes the mask.
The pause for opening was fitted to the old reader. In 700 retrievals in Node (`reactions.ts`), a relay's timings told no kind of document from a full one: |z| was at most 2.8, and 6.8 for a control of 2 ms.
That is few, on a busy machine and in no browser, so bug 360 stays open.

## What went wrong on the way

- **The old reader knew things that the client did not.** Its tests found four. A browser may send a write twice, so a refusal there does not show that the write was not applied. One librarian's
  denial may be its own wrong clock. A page lists a long PDF's text with that PDF. And where writes do not settle, a page must send nothing by the clock.
- **The first binding left 2,880 lines of TypeScript,** with a front in each language, and a clock that had to be exported so that both could read it. Moving the calls and their pace into Rust removed both.
- **Indexing the names at each visit** was the prototype's plan, and takes seconds. The index is kept again. Unlike before, the kept list is never shown, so it cannot be older than the one that was last seen (bug 710).
- **`wasm-opt` saved 1%** in the prototype, and is not used. Optimising all of it for speed made the module a quarter larger, so only the field, the scheme and the ciphers are.
