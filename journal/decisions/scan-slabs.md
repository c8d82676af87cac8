# The scan in slabs, and without GFNI

> **Partly superseded.** The scan now runs [over packed rows](packed-kernel.md), with other slabs, and the example `scan` takes other arguments.

At the edge of capacity, a tenth of processor time saved takes about a quarter off the wait. At large batches the
[plane kernel](scan-planes.md) spent 66% of its time multiplying, 11% cutting rows and 10% preparing coefficients, which it
did again for every band. A band was as wide as had room for its sums in L2: at 256 queries, 7 tiles with GFNI and 2 with AVX2.
So the AVX2 kernel was *slower* at 256 queries (89 G MAC/s) than at 128 (131).

Kernel figures are from four threads of a crowded Zen 5. Variants took turns in one process, unit by unit, and a figure is the
median ratio of their processor times. Copies of one variant differed by 0.2%, and two sittings by up to 3% (8% for the largest gains).
Compare only within a table. The variants and their example, `turns`, are the three commits up to the tag `tried-scan-slabs`.

## The roofline

By its published throughput, a Zen 5 core does two `gf2p8affine` a cycle, and 24 of them make 4,096 MAC: 341 MAC a cycle. With
AVX2, 24 lookups and 24 additions on four pipes make 1,024 MAC: 85 a cycle. A thread that shares its core has half of that.
We could not read the clock; at an assumed 3.7 GHz the limits are 1,260 and 315 G MAC/s for a core.

A thread now does 600 to 900 with GFNI at batches of 112 to 224, and 130 to 160 with AVX2 at 128 to 256. At a batch of 160 over 4.4 GB
(profiled on a variant with wide bands and no slabs), multiplying is 83% of the kernel, cutting 10% and preparing 5%. So at most a fifth
more is to be had around the multiplication. Under about 24 queries a pass is bound by memory, at 13 to 22 GB/s a thread.

## What each change gained

**Sums need not stay in L2.** They are read in order, so they stream from L3. Slabs (`planes/order.rs`) then fetch them
only once for several blocks, and a small shard is one slab, whose sums never leave L2. Speed against the old order:

| GFNI | 4.4 GB, batch 64 | 112 | 224 | 0.22 GB, batch 32 | 64 | 160 |
| --- | --- | --- | --- | --- | --- | --- |
| One band for a unit, no slabs | 1.01 | 1.02 | 1.08 | 0.96 | 0.97 | 0.93 |
| And slabs of 2 blocks, strips of 4 tiles | 1.02 | 1.04 | 1.10 | | | |
| Slabs of 4 | 1.02 | 1.02 | 1.09 | | | |
| Slabs of 8, or all 9 of the small shard | 1.00 | 0.99 | 1.07 | 1.02 | 1.03 | 1.06 |
| The same, with strips of one tile | 0.97 | 0.97 | 1.04 | 1.01 | 1.00 | 1.05 |

We kept slabs of 3 blocks, one slab for up to 1,152 rows, and strips of 4.

| Without GFNI, 0.22 GB; each change by itself | Batch 32 | 64 | 128 | 256 |
| --- | --- | --- | --- | --- |
| Slabs, against the old order | 0.99 | 1.02 | 1.30 | 1.99 |
| 13 additions for the stored planes in place of 25, against slabs alone | 1.01 | 1.02 | 1.02 | 1.04 |
| Lookups on 512-bit registers (the kernel `avx512`), against slabs alone | 1.04 | 1.23 | 1.38 | 1.48 |

The kernel `avx512` is for Skylake and Cascade Lake, and has not been timed on either. **With AVX2 alone, batches of up to 64 gain
next to nothing.** Planes now begin at 16 queries with AVX2 (1.11 times the plain product there), and at 21 with GFNI
(0.94 at 16 and at 20, and 1.12 at 24).

## What failed

| Tried | Speed |
| --- | --- |
| Prefetching the next block's coefficients, a share for each tile | 0.96–0.98 |
| The same, a share for each plane | 0.97–1.01 |
| Prefetching the next tile within the first 16 planes | 0.95–1.00 |
| Prefetching the sums | 0.97–1.00 |
| Prefetching the next block's whole strip, row by row, into L1 or L2 | 0.85–1.02 |
| The same, with strips of 2, 8 or 16 tiles | 0.86–0.99 |

Two more were counted and not built, so these are estimates:

- **Tables of XORs of rows (the four Russians).** A table of 8 rows costs 256 stores, and each query 8 loads from it. At two loads a
  cycle and 200 queries that is 48 MAC a cycle. In planes, with tables of 5 rows, it is about 74. Lookups in registers have 85.
- **Strassen inside each plane**, with its seven sums kept to the end. Seven tours in place of four leave 4% with GFNI and 6% with
  AVX2, before preparing 7/4 as many matrices.

## Outside the kernel

A profile of a whole library (e5c198a7; 5 GB of full documents, 6 down, overloaded, everything on four cores) had 22% of all time in
planes and **19% in the plain product**, which serves batches under 16 and the folds. Listing a unit's rows was 4%, three quarters
of it one cache miss for each piece, which a4ed2935 had since removed. Key agreement and the allocator were about 4% each, and copies, ciphers
and zeroing 1.5 to 3% each. So on one machine the scan loses most by running small batches, which is a matter of
[its schedule](scan-schedule.md). None of the rest was changed.

## One machine, overloaded

The targets were twice what 4d0bcc67 answers, and 1.5 times without GFNI. **The second was missed, and no gain beyond the noise was
shown. The first was not measured with GFNI**, since the quiet machine that we had was an EPYC of family 25 without it (Zen 3, 32 threads).
The two commits took turns, three times. Every run is given, in order, and none had a violation.

    lanternfold-trial run --documents 20000 --sizes full --rate 400 --writes 10 --seconds 15 --fault 0:kill:0-5
    cargo run --release -p lanternfold-field --example scan -- 8 16667 2304 32 64 128 224

| | 4d0bcc67 | 97ef0540 | Ratio of medians |
| --- | --- | --- | --- |
| Answered a second, of 200 | 154, 126, 137 | 173, 131, 137 | 1.01 |
| Of 400 | 158, 128, 125 | 137, 133, 136 | 1.07 |
| Servers' processor ms for a retrieval, at 400 | 140, 171, 173 | 151, 157, 156 | 0.91 |
| The kernel alone on 8 threads, G MAC/s each, batch 32 | 86, 64, 63 | 71, 86, 75 | 1.17 |
| 64 | 109, 92, 91 | 95, 107, 104 | 1.13 |
| 128 | 109, 99, 105 | 102, 130, 118 | 1.12 |
| 224 | 119, 99, 113 | 120, 143, 124 | 1.10 |

The host was quieter during the very first run (0.5 s of waiting for it, against 9 to 18). The servers' 156 ms come to 48 G MAC/s a
thread, messages included. If the 32 threads are 16 cores, that is already 80 to 90% of what the kernel does alone, so here a better
schedule cannot give 1.5 times. The kernel is at about 40% of the roofline above, and we do not know why: it needs a profile on such a processor.

## Wrong guesses

- We expected AVX2's gains on Zen 5 (1.3 at 128, and 2 at 256) to carry over to Zen 3. There, on the large shard, they were about 1.1.
- We took preparing to be slow because its misses came in a burst. Spreading them gained nothing; doing it less often did.
- Earlier trials compared bands of 500 and 960 KB, and never one larger than L2.
