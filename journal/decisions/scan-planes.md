# The scan in 24 bit planes

At 88e7430 an eight-core server with a 4.4 GB shard answered 312 to 388 queries a second, and the peak needs 600. The
[earlier kernel](scan-kernel.md) already ran at the limit of the field's multiplier. The plane kernel does the same
matrix product in 3/8 of the instructions (`crates/field/src/planes`), and the scan around it was rebuilt to waste less.

    cargo run --release -p lanternfold-field --example scan -- 1 834 5632      # the kernel alone: threads, stripes, band
    cargo run --release -p lanternfold-server --example live -- 1 8 16667 5 0 600 2000    # the live scan at three rates

[Slabs](scan-slabs.md) have since replaced the bands that fit L2.

All figures are measured, on three eight-core Zen 5 virtual machines, unless another machine is named. A MAC is one
multiply-add on one byte, counted as the plain product would need them. The machines' cores are threads that share a
physical core with each other or with other tenants, so **the same program runs at either of two speeds, about a factor of 2
apart**. A *batch* is the queries that
share a pass, and a *band* is the stretch of a lane's bytes that the kernel works on at a time. Both benchmarks check their
answers: the first in one column of every band, the second in one column of every answer.

## The result

Three runs on each machine, old and new in turn: the median of the nine, and their range. "New" is ce72e81 with the
prefetches of 9241b69, except that the plain GFNI product (batches under 16) looked 256 bytes ahead and not 512.

One thread over 0.22 GB, in G MAC/s. Each kernel has the bands that suit it: 11,264 bytes, and 5,632.

| Batch | 1 | 8 | 12 | 16 | 32 | 64 | 128 | 256 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| GFNI, 88e7430 | 14 (12–15) | 96 (88–115) | 128 (111–173) | 113 (108–173) | 159 (119–258) | 164 (154–295) | 183 (175–329) | 207 (188–352) |
| GFNI, new | 13 (11–15) | 96 (89–106) | 121 (115–134) | 135 (128–165) | 219 (205–235) | 303 (289–329) | 356 (348–381) | 379 (366–420) |
| Ratio | 0.93 | 1.0 | 0.95 | 1.19 | **1.38** | 1.85 | **1.95** | 1.83 |
| AVX2, 88e7430 | 10 (9–13) | 31 (25–55) | | 36 (30–60) | 37 (32–68) | 40 (35–69) | | |
| AVX2, new | 11 (10–12) | 33 (31–35) | | 37 (35–39) | 57 (54–69) | 72 (68–112) | | |
| Ratio | 1.1 | 1.06 | | 1.03 | 1.54 | **1.8** | | |

**The GFNI targets were missed:** 2.2 times at 128, and 1.6 at 32. In an earlier set (ce72e81), on one machine that mostly ran at its higher
speed, the three pairs gave 1.98, 1.91 and 1.78 at 128, and 1.37, 1.30 and 1.22 at 32. Batches under 16 run the old loop, and are
level within the noise. The AVX2 target, 1.8 at 64, was just met, on Zen 5; it has not been timed on a processor
that lacks GFNI.

The live scan, on eight threads over 4.4 GB, with ten commits a second and no messages. For 88e7430 the benchmark was
given that commit's interface and three lanes.

| | Idle, ms | p50 at 600/s, ms | p99 at 600/s, ms | Queries/s at the limit |
| --- | --- | --- | --- | --- |
| 88e7430 | 92 (87–101) | cannot | cannot | 328 (312–388) |
| New | 94 (87–105) | 145 (126–223) | 181 (143–254) | 739 (663–870) |
| New, against its kernel alone | 92–115% | | | 93–108% |

Three more runs at 600/s, under a profiler, were worse: a p99 of 219, 227 and 415 ms. Runs lasted 5 to 7 s, and an
earlier set at ce72e81 had a limit as low as 645. **An idle server gained nothing**: it reads 42 to 50 GB/s, where a plain sequential
read got 43 to 73. With 256 queries on the scan the benchmark's whole process held 4.53 GB for the 4.38 GB shard, and 310 MB for
the 0.22 GB one, against limits of 5.57 GB and 374 MB. A server also holds its messages and the sums that it keeps.

## Where the time goes now

At 600/s and full size: multiplying 65–67%, loading rows and cutting them into planes 9–13%, preparing coefficients 8–11%, listing a
unit's rows 2%, turning sums back under 1%. Cutting and preparing are mostly waits for memory. On 0.22 GB shards, turning sums
back is 5–8%, because it is paid for each 834 rows.

The instruction alone would do a pass for 128 queries in 77 to 104 ms, and the inner loop alone, with its sums in L2, reaches 89
to 96% of that speed. The whole kernel takes 140 to 200 ms when its rows are in the cache, and 170 to 220 from memory. Up to a batch of about 48 a pass
waits for memory.

## The kernel's variants

Milliseconds for a pass over 4.4 GB on eight threads, on each of the three machines. The variants of one row ran in one process, taking
turns every 12 ms, since separate runs differed by more than the variants did. Compare only within a row. Two losers were never
committed, so their rows cannot be reproduced.

| Tried | Batch | Kept | Lost | Commit |
| --- | --- | --- | --- | --- |
| The inner loop in assembly, against intrinsics (separate runs) | 128 | 171, 210, 181 | 250, 293, 229 | 1c02db2 has the winner |
| Operands of 12 × 2 registers, against 10 × 2 | 128 | 171, 210, 181 | 191, 265, 191 | 1c02db2 |
| The same, against 8 × 2 | 128 | 171, 210, 181 | 177, 230, 179 | 1c02db2 |
| Prefetch tile by tile, against the next block row by row | 64 | 153, 194, 136 | 226, 247, 197 | not committed |
| The same, against no prefetch | 64 | 153, 194, 136 | 269, 324, 231 | not committed |
| Prefetch one tile ahead into L1, against two into L2 | 112 | 174, 205, 166 | 183, 213, 194 | 4268062 |
| Prefetch a block's coefficients in one burst, against not | 80 | 137, 168, 134 | 142, 173, 135 | 4268062 |
| Against touching each row of the next block early, for its page | 128 | 209, 217, 197 | 197, 229, 192: no gain | 4268062 |
| Bands that fill 960 KB, against 500 KB, which two threads could share | 200 | 281, 340, 260 | 314, 357, 300 | 4268062 |
| Sums in small pages, against huge ones | 128 | 183, 210, 176 | 183, 217, 172: no gain | 1c02db2 |
| Bands of 2,304 bytes down all rows, against whole lanes of 1,056 rows | 1 | 118, 104, 82 | 120, 114, 79: no gain | 1c02db2 |

- A band now fills 880 KB. One thread with a core to itself lost a fifth at 960 KB before the prefetches moved to L1, and nothing after.
- **Strassen was not built.** One level replaces a product for 128 queries by seven quarters of one for 64. With rows in the cache those
  alone take 140 to 182 ms against 139 to 203 (1c02db2), before any addition, and its sums would be 7/4 as large. For 256
  queries the same bound is 4 to 14% below the plain time, which the additions would use up. This is a bound from measured
  parts, not a measurement of Strassen. The old Strassen and Winograd kernel was removed.
- Keeping the sums in registers and streaming the inputs was timed as a bare loop only. It was 2 to 4% quicker than ours,
  and needs all 24 planes written out, so it was not built. The AVX2 kernel does work that way, having only 16 registers.

## Around the kernel

A unit used to be 1,024 stripes of one band, added to each answer through a buffer and a lock. Now it is one band of one lane over
all stripes (bd78376), so it owns its part of every answer. The kernel reads each query's coefficients in place, and picks out
those of the rows that are wide enough. The few stripes in which a batch's snapshots differ follow as extra rows, with a zero for each query
that does not see them. At first these had a product of their own, and sums still went through a buffer. Removing both (ce72e81)
took eight one-thread servers with 0.22 GB each from 1,069–1,214 to 1,301–1,385 queries a second on two machines. The third changed speed
between runs. At full size it changed nothing.

Coefficients are still turned into matrices for every band. Keeping the matrices of each group of eight queries would
treble the bytes to fetch, and fetching is already 70% of that step. It was not built.

## Servers that share a machine

Ten one-thread servers with 0.22 GB each ran on eight cores, the proportion of 40 on 32, and each answer cost 375 µs more for
its messages. A query ended when nine had answered. With 256 queries in flight the mean batch was only 60 to 80. So most servers
were racing round with small batches, and the few that shared a core held up every query. caa94d9 has five remedies.
Each cell has the median of three runs on each machine; the two halves of the table are separate sets.

| When the thread is kept waiting, it | p99 at 400/s, ms | Queries/s at the limit |
| --- | --- | --- |
| does nothing | 277, 314, 99 | 626, 569, 781 |
| sleeps as long again as it waited, less with more queries | 152, 196, 81 | 664, 600, 900 |
| takes at least 100 ms for a turn | 146, 145, 112 | 721, 632, 1,042 |
| uses at most half a core | 135, 177, 65 | 569, 534, 1,034 |
| does nothing | 304, 362, 275 | 626, 534, 690 |
| **rests for a quarter of the time that it ran** | 124, 144, 111 | 682, 570, 802 |
| uses at most 0.6 of a core | 122, 136, 102 | 670, 570, 856 |
| keeps to its own mean share of a core, to the power of 1.5 | 133, 166, 100 | 644, 550, 844 |

The rest was chosen (331db8f, `scan/rest.rs`). A shortest turn gave more capacity and a cap of 0.6 slightly shorter waits, but
each is a number that fits this machine and shard alone. It has not been compared with no rest on 32 cores. A scan that was given
every core never rests, nor does one with 192 queries.
With everything above, this layout went from 451 (425–522) to 762 (697–834) queries a second, and its p99 at 400/s from 838
(590–1,045) to 121 ms (94–132).

## Wrong guesses

- We expected the servers with small batches to need longer sleeps. Nearly any sleep helps, even a tenth of the running time,
  which suggests that the gain comes from the system moving a waiting thread to the core that came free.
- Memory should like whole rows better than 128 bytes of each of 96. Prefetching by rows was little better than none.
- Operands of 16 registers first beat those of 24, and we blamed the L1 cache. The compiler had filled the inner loop with moves and spills.
- Tidying the kernel cost a quarter of its speed (bd78376, mended in 563f9ab). `array::map` and `Iterator::map` are compiled
  without AVX-512, so closures given to them became calls. No test sees that: run the benchmark after any change here.

## How it is checked

The masks, weights and order of the planes are worked out at compile time (`planes/identity.rs`). Only the eight stored planes
are given, and any basis would do. Tests check the identity on all 65,536 products, and each kernel on all of them through
its plane path, as well as against the portable kernel on every batch size, length and ragged shape. Three deliberate faults (outputs in the wrong order, sums left
uncleared, a short tile taken for whole) each failed a test. A fourth failed none, and showed a condition that was needless.
