# The product over packed rows

On Zen 5 a pass over the 4.4 GB shard took about as long as reading it and multiplying it one after the other: 113 ms for 96
queries, where memory alone takes 53 and the multiplier 58. A prototype that kept the rows already cut into
[planes](scan-planes.md) took 92, with GFNI only. This entry is about `crates/field/src/packed`, which every kernel now has.

    cargo run --release -p lanternfold-field --example scan      # the limits, plain rows and packed rows, in 30 s

**No figure below is from Zen 5.** They are from a crowded Zen 4 virtual machine with GFNI, and a quiet Zen 3 without. Neither shows
its processor's counters, so costs were found by leaving parts out. Figures are milliseconds for a pass over 4.4 GB on eight threads.
Variants took turns unit by unit in one process, in random order, and two copies of one differed by 0.4%. The machines' memory was
up to four times quicker in one minute than in the next, so **compare only within a column of one table.**

The variants are at the tags `tried/packed-variants` and `tried/packed-tunings`. The second is the kept code with its tunings as
arguments, beside the old kernel and the prototype: give its example the argument `sweep`.

## The result

| Zen 4, GFNI | Batch 32 | 64 | 96 | 160 |
| --- | --- | --- | --- | --- |
| Reading alone | 51 | 47 | 47 | 47 |
| The multiplier alone | 31 | 61 | 89 | 147 |
| The old order | 141 | 141 | 156 | 225 |
| The prototype | 80 | 92 | 121 | 192 |
| **Packed** | **77** | **84** | **112** | **182** |
| Packed, with its rows in the cache | 44 | 74 | 107 | 176 |

| Zen 3, AVX2 | Batch 1 | 16 | 32 | 64 | 96 | 128 | 256 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Reading alone | 66 | 76 | 68 | 71 | 52 | 66 | 77 |
| The multiplier alone, for whole groups of 8 | 23 | 40 | 79 | 161 | 238 | 321 | 637 |
| The old order | 88 | 148 | 188 | 307 | 393 | 522 | 968 |
| **Packed** | **66** | **85** | **126** | **237** | **329** | **435** | **878** |

In the worst other run on Zen 3, a batch of 256 was only level: 1,022 against 1,037. The kernel `avx512` was timed on Zen 4 only,
where it went from 259 to 128 at a batch of 32, from 597 to 452 at 128, and from 1,064 to 893 at 256.

## The roofline

These are counted from published throughputs, for one tile of 12 KB and 96 queries, which are 12 groups.

| | The work | Cycles on Zen 4 | On Zen 5 |
| --- | --- | --- | --- |
| The GFNI pipes | 6,912 multiplications | **6,912** | **3,456** |
| All vector pipes | Those and 4,032 additions | 5,472 | 2,736 |
| The load ports | 3,456 matrices and 1,296 registers | about 3,000 | 2,376 |
| Between L2 and L1 | Sums in and out 74 KB, matrices 28, the tile 12 to 46 | 3,600 to 4,600 | 1,800 to 2,300 |
| Memory, at the 10 GB/s that a thread gets among 40 busy machines | 12 KB | | about 4,400 at 3.7 GHz |

So the multiplier is the limit from about 90 queries on, and memory below. Every other resource is over half used, which is why they
do not hide each other fully. Before the last two changes below, 127 ms at a batch of 96 on Zen 4 were: the multiplier 92, making
planes and the rest of the loop 16, sums and matrices coming from L2 6, preparing matrices 4, and memory 9.

## What each change gained by itself

| Zen 4, GFNI | Batch 48 | 96 | 160 |
| --- | --- | --- | --- |
| The prototype | 77.7 | 128.9 | 200.9 |
| The same method in the shared code | 76.3 | 126.2 | 196.4 |
| That, and prefetching the next plane's part of the tile from L2 | 75.3 | 121.7 | 190.5 |
| Or making the next plane inside the last group | 74.5 | 122.8 | 190.9 |
| **Both** | **74.1** | **119.6** | **187.5** |

Making the next plane inside the last group had gained nothing on Intel. Prefetching the next slab's coefficients is worth 3%.

**A direct product for the smallest batches.** Planes cost as much for one query as for eight. But a byte is the sum of what its 8
stored planes stand for, so one query needs only 8 lookups where a group needs 24. It serves up to 8 queries, or 6 with AVX2.

| One thread of Zen 4 | GFNI: batch 1 | 4 | 8 | AVX2: batch 1 | 4 | 8 |
| --- | --- | --- | --- | --- | --- | --- |
| Planes | 569 | 547 | 586 | 659 | 656 | 674 |
| Direct, reading straight through | 237 | 266 | 401 | 252 | 466 | 790 |

The old order took 596, 628 and 739 with GFNI, and reading alone 183. Without reading straight through, the direct product took 431 for
one query. On Zen 3 the packed product is quicker than the old order at each of 1, 2, 4, 6, 7, 8, 9, 12 and 16, on one thread and on eight.

**One layout for all kernels.** A byte holds one stored plane of eight rows, and the lookups split it into nibbles as they go. So packing
and reading back are written once, as plain loops over words. Compiled for AVX-512, `write_block` went from 207 to 115 and `read_row` for every row from 356 to 126.
Writing eight rows at a time across the block, and not tile by tile, had already halved the first.

**Picks in no order** were built and then deleted, since the server puts a query's coefficients into slot order once. They are at the tag `tried/packed-picks`.
Blocks whose picks were not a run had their coefficients gathered first, 16 bytes at a time. At a batch of 96 with
GFNI, gaps cost 5% and a shuffle 21%. They cost 9% and 46% while the gathered bytes were added up in memory and not in a register.

**The cost elsewhere.** A large product over plain rows now packs each tile and runs the same loop, so its own cutting, picking and order are gone.
From memory it is up to 14% slower than it was with GFNI, and up to 10% with AVX2. Only look-ups and rows that are not yet packed take that path.

## What failed

Times are against the kept choice, on Zen 4 with GFNI unless another is named.

| Tried | Time |
| --- | --- |
| Turning the sums back into bytes after each slab, so that a third as much leaves L2 | 1.04 to 1.11; up to 1.3 on Zen 3 |
| Narrow bands whose sums stay in L2 | 1.00 to 1.15; 1.3 on Zen 3 at 256 |
| Slabs twice as deep | 1.01 to 1.05 |
| No slabs, slabs half as deep, or strips of 2 to 6 tiles | 0.98 to 1.01, but no slabs loses 6 to 16% on a small shard at 128 and 256 |
| Prefetching two tiles ahead, non-temporally, or a tile's pages in turn | 1.00 to 1.02 |
| Prefetching into L2 | 1.02 to 1.09 from a batch of 96, and **0.6 to 0.9 at 16 and 32** when memory was quiet |
| No prefetch of rows | 1.45 to 2.1 |
| Plain loads in place of prefetches | 1.04 to 1.35 |
| Prefetching the next tile's sums | 0.98 to 1.02 |
| Prefetching sums and matrices into L1, also with AVX2 | 0.99 to 1.00 |
| Prefetching both parts of the next plane | 1.01 to 1.03 |
| Broadcasting a matrix inside the multiplication | 0.98 by itself, and 1.00 beside the kept changes |
| Broadcasting with `vbroadcastsd` | 1.04 to 1.10 |

Prefetching into L2 was not kept, because on Zen 5 the prototype was slower with it: 76 against 66 at a batch of 32.

## Fetching in two steps

[Workers](../measurements/a-thousand-machines.md) scan batches of about 22, and there a pass took as long as reading and multiplying in turn. Now each line is fetched to the L2 cache two tiles ahead, and from there to the L1 one tile ahead.
The variants are at the tags `archive/fetching-ahead-hints` and `archive/fetching-ahead-distances`. Figures are ms for 2.1 GB on two threads of a crowded Zen 4, in bands of 1,280 columns.

| Fetched ahead | Batch 12 | 16 | 24 | 32 | 48 | 64 | 96 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Reading alone | 42 | 45 | 64 | 64 | 65 | 65 | 48 |
| Nothing, with the rows in the cache | 51 | 55 | 73 | 87 | 136 | 153 | 261 |
| The next tile, to L1, as before | 102 | 118 | 122 | 128 | 148 | 161 | 277 |
| The next, to L2 | 90 | 95 | 102 | 118 | 153 | 166 | 270 |
| The second, to L2 | 80 | 84 | 93 | 111 | 147 | 162 | 293 |
| Every other line of the next, to L2 | 155 | 162 | 212 | 188 | 230 | 166 | 273 |
| Nothing, but each tile is first read in order | 116 | 127 | 152 | 167 | 223 | 241 | 377 |
| **The second to L2, and the next to L1** | **59** | **64** | **82** | **94** | **146** | **159** | **278** |

Three, four or six tiles ahead gain nothing more. On eight threads it gives 0.78 at a batch of 16, 0.82 at 32, 0.94 at 48, and the same as before from 64 on. The direct product for 8 queries went from 96 to 56, and for one from 58 to 63.
AVX2 is bound by its multiplier, and gains only for one query: 66 to 47.

We had tried each step by itself, and concluded that a core could not fetch enough.

## What stands in the way

- **From 96 queries on, a pass is a quarter over the multiplier,** and that is spread over four causes of a few percent each.
- Below 48 queries a pass is within a sixth of one whose rows are in the cache. That is still up to twice the multiplier, since planes and matrices cost as much for few queries as for many.

## Wrong guesses

- We expected turning sums back after each slab to be nearly free. It costs almost as much as multiplying one more block.
- We took the broadcasts of tables to be what slows AVX2. In a bare loop they cost nothing.
- Our first "plain read" took one byte of each line and got 9 GB/s, so we took the planes to be at memory's limit. The direct product then beat that limit twice over.
- Medians of each variant by itself differed by 15% from run to run, and pointed the wrong way. Each variant's share of a short round does not.

## How it is checked

`tests/packed.rs` compares every kernel with the plain product at every batch to 257, and on seeded shapes with ragged rows, narrow and wide
blocks, and blocks in any order. It also reads back what it wrote. Four of five deliberate faults failed a test. The
fifth was in the picking, which has since been deleted.
