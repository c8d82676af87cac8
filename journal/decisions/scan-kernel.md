# The scan's kernel

> **Superseded.** This entry describes the kernel and its benchmark up to `88e7430`. Large batches now run
> [in 24 bit planes](scan-planes.md), and the code for Strassen's and Winograd's methods is gone.

Nearly all of a library's CPU time is one matrix product over GF(2^8): queries × pieces (`crates/field`). A MAC is one
multiply-add on one byte, always counted as the plain product would need them.

    cargo run --release -p lanternfold-field --example scan -- 1 834    # threads, stripes
    cargo run --release -p lanternfold-field --example shapes           # folds, encodings, tiny calls

All figures are measured, in G MAC/s a thread, over the 0.22 GB shard of a 5 GB library, on a shared 32-thread Xeon
(16 cores, Emerald Rapids) unless another machine is named. A run is the median of 7 passes. Below a batch of 16 the
same program moves by a third from one start to the next.

## The problem

This Xeon issues one 512-bit field multiplication a cycle: 190 G MAC/s with everything in registers. The baseline's
plain kernel (`e8b183f`) already reached 82% of that, so tuning had little left to give. Only doing fewer
multiplications could help, and the core's second vector port, which can add but not multiply, was half idle.

## The result

Three runs of each, in turn, with bands of 11,264 bytes. "Prototype" is the stand-alone experiment that preceded the
project, in the better of its two layouts in each run.

| Batch | 1 | 4 | 8 | 16 | 32 | 64 | 128 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One thread: baseline | 10–15 | 38–50 | 72–94 | 129–142 | 154–155 | 152–153 | 139–141 |
| One thread: prototype | 11–15 | 38–52 | 67–93 | 95–153 | 159–173 | 175–180 | 180–181 |
| One thread: now | 10–15 | 40–54 | 76–98 | 132–151 | **183–188** | **200–203** | **199–206** |
| 32 threads, a shard each: baseline | 5–8 | 20–28 | 35–57 | 62–92 | 73–101 | 88–95 | 85–102 |
| 32 threads, a shard each: now | 6–8 | 25–31 | 44–60 | 63–94 | 82–129 | 101–136 | 110–132 |

At a batch of 32 one thread does 97–99% of the register-only rate of the same run (the target was 80%), and from 64
it passes it. Up to 16 the scan waits for memory, and there is no gain above the noise. With 32 threads the
register-only rate itself wandered from 115 to 176 a thread, so those rows show a trend and no more.

## On Zen 5

On paper the tricks gain under 10% there. When we measured them alone, on 160 four-core virtual machines that all ran
four threads at once, they gained 70%: a median of 196 at a batch of 64, against 115 for the plain product. That was too good,
and it was the plain product that was wrong. Its last loop indexed the sums, so the compiler stored all sixteen of them to
the stack at every step. The Xeon hides that. `a804c4c` spells the loop out.

Medians of 10 such machines, two runs each, with four threads and bands of 5,632 bytes:

| Batch | 8 | 12 | 16 | 32 | 64 | 128 |
| --- | --- | --- | --- | --- | --- | --- |
| Plain, before | 57 | 74 | 94 | 110 | 108 | 112 |
| Plain, after | 59 | 88 | 114 | 161 | 178 | 176 |
| With the tricks |  |  | 110 | 160 | 195 | 208 |

So the plain product, which serves batches under 16, gains a fifth at 12, and nothing where it waits for memory.
Readers gained nothing, and **three of four pairs of runs were worse**. With this and the [new rule for spares](relay.md),
on 40 servers at 380/s, the p99 went from 387, 323 and 343 ms to 366, 369 and 430. At 250/s it went from 174 to 291, and that
run's slow retrievals all began within two seconds. In five more pairs, at 120 and 250/s, a load generator missed its start.
The runs lasted 9 s, and batches were over 16, where neither change should matter. We suspect the hosts, but have not shown it.

Two more ideas lost. Strassen's product from a batch of 2 was no quicker below 16. And since it loads a coefficient for every
register that it multiplies, we thought it bound by loads, and held 12 rows of two registers in place of 24 of one (`5e1ed3a`).
That was about a quarter slower at a batch of 32 and a tenth at 128, on both processors: operands take twice the setting up, and the
compiler spilled them.

## Fewer multiplications

Two identities, both exact in this field (the `strassen` module of the `field` crate explains them, at `88e7430`). Winograd's turns two multiplications into
one and two additions; used on half the rows it balances the two ports. Strassen's does 7 block products for 8 at each
level. One program tried them all (`a6a4ac6`; one thread, bands of 4,096 bytes, one run each):

| Strassen's levels | Rows paired, of 24 | Limit on paper | 16 | 32 | 64 | 128 |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 0 | 190 | 126 | 151 | 162 | 166 |
| 0 | 12 | 234 | 132 | 159 | 176 | 183 |
| 1 | 0 | 217 | 130 | 161 | 169 | 178 |
| 1 | 8 | 261 | 138 | 173 | 185 | 186 |
| **1** | **12** | 267 | 125 | 171 | 186 | 186 |
| 1 | 16 | 261 | 135 | 175 | 186 | 187 |
| 2 | 0 | 248 | 79 | 113 | 137 | 151 |
| 2 | 12 | 305 | 78 | 119 | 147 | 159 |

The second level loses: each operand costs three loads and serves only a quarter of the batch, and the sums grow
threefold, which leaves few columns in the L2 cache. It lost with 32 threads too (96 against 117 at a batch of 64). It
was not tuned as the winner later was. The number of paired rows hardly matters here; 12 won when the inner loop was
timed alone in L1 (219, against 209 for 8, 215 for 16 and 204 for all 24).

The operand stays in registers and the outputs stream past it, so any batch size runs the same loop. The usual way
round, sums in registers, reached at most 213 in L1 with Winograd's trick, and was not built further.

## Tuning the winner

| Tried | At a batch of 32 | Commit |
| --- | --- | --- |
| Copy a tile in one burst; prefetch one line for each pair of outputs | 176, kept | `e1147f7` |
| Copy the next tile a row at a time, between multiplications | 135 | the same |
| No prefetch: burst / a row at a time | 125 / 44 | the same |
| Prefetch into L1 or L3 rather than L2 | 168, 170: no gain | the same |
| Prefetch the next block row by row, not tile by tile | 166 against 171 | `a6a4ac6` |
| Sum as a tree with the old sum last, against three chains | 184, kept, against 175–177 | `8c052f0` |
| Prefetch the sums, or sums and coefficients, into L1 | 182, 179: no gain | the same |
| Sums limited to 256 / 512 / 1,024 KB (batch of 128) | 196 / 204 / 205; 512 kept, to fit a 1 MB cache | `43d4185` |
| Bands of 2,048 / 4,096 / 11,264 / 22,528 bytes | 181 / 183 / 183–188 / 186 | an argument of the benchmark |

The band hardly matters, because the kernel cuts its own to fit the cache and prefetches across their ends.

## Small batches and other shapes

Under 16 outputs, 96 inputs or 512 columns, the plain product runs (`gfni/tiled.rs`). It now reads its tile in place:
53 and 95 at batches of 4 and 8, against 44 and 84 with a copy (`29b9546`, one run each). That took a
fold (34 → 3 × 87 KB) from 156 to 116 µs, and cost an encoding (24 → 40 × 87 KB) 707 µs where it had been 569. Folds
are by far the more frequent. A tiny call (4 → 40 × 130 bytes) takes 1 µs.

## Without GFNI

The AVX2 kernel looks products up by nibble. Splitting each tile into nibbles once for all outputs (`401c1fe`)
replaced a loop that spilled registers. On a quiet 32-thread EPYC (Zen 3, no GFNI), three runs each, a batch of 32 rose
from 48–49 to 54–56 on one thread and from 27–28 to 31–32 on 32. A batch of 4 fell from 45–46 to 42–43, and a fold went
from 175–184 to 219–362 µs; on the Xeon the scan gained nothing (38). It was kept because such a machine is slow enough
that its batches are large. It scans at under a third of the Xeon's speed, so choose servers with GFNI and AVX-512.

## Wrong guesses

- On paper the two tricks give 267; the best is 206. The inner loop alone misses its paper figure by 7%, and copying,
  preparing coefficients and the final additions take another 12–15%.
- Hiding the tile's copy between multiplications should have been free. It was, with inputs already in cache (186
  against 176), but from memory a load that misses then waits alone, while a burst overlaps its misses.
- The affine GFNI instruction does not run on the second port either: one a cycle, like the multiplication.
- The very first kernel (`f1ebe9b`) ran at 60: closures that were not inlined sat on its hot path, and its
  prefetches came in bursts. Both were fixed before the baseline was measured, so that no gain is counted against them.

## How it is checked

`tests/kernels.rs` compares every kernel with the portable one on every batch size to 257, every length to 1,100, every
number of inputs to 270, and ragged inputs, with rows unaligned between random margins. Four deliberate faults (a wrong
Strassen term, a dropped Winograd correction, sums left uncleared, a mask one byte too wide) each failed at least six
of its eleven tests.
