# The scan on a graphics card

Once a retrieval takes one round trip, most of its wait is the scan: 95 to 180 ms to read a 4.4 GB shard from a server's memory, and more at the peak. An H200
reads that much in 1 ms. A prototype (`57d7d89`, in `bench/card-prototype`) showed that a kernel in Rust comes close to that. `crates/gpu` (`57b0534`) makes a server's
scan of it, and [the guide](../../docs/graphics-cards.md) says how to use it.

## What is measured, and what is not

**`crates/gpu` has never run on a real card.** We asked for one a dozen times over four hours, and none could be had. It has run only on Mesa's software driver, which shows that it is right and says nothing
of its speed. Its inner loop is the prototype's, but what surrounds that loop is new, and NVIDIA's compiler has spoiled it before for small changes. `bench/card` makes
every measurement below, in about 15 minutes.

| Target, on an H200 with a 4.4 GB shard | State | What suggests that it can be met |
| --- | --- | --- |
| A real server over TLS, with 10 writes a second: a p99 of 10 ms at 600 queries a second | Not measured | The prototype, with no network, for 10 s: 4.3 ms. Its first, shorter run had 39 ms, in a stall. |
| On two of the host's cores | Not measured | The prototype used 0.34. Checking adds 0.06, and messages 0.6 by the capacity guide's rule. |
| 2,500 a second at its limit | Not measured | The prototype did 3,007 in passes of 32. |
| At most 1.25 times the shard on the card | Computed: 1.18, without the driver's own memory | A test holds a 113 MB shard of mixed widths under 1.25. |
| A whole library on one machine, through the loss of 6 servers | Only 300 documents, on the software driver | Forty processes take turns on one card, at a cost that we do not know. |

**What a caseworker would wait (extrapolated).** On a line of 100/20 Mbit/s and 30 ms, with servers 40 ms from the relay, the messages of a prepared query alone took a median
of 94 ms. A retrieval waits for nearly the slowest of its servers, so add the prototype's worst wait at 600 a second, 6 ms, and about 10 ms for folding and decoding. That is
about 110 ms, which leaves 50 ms of the goal of 160 for the tails of the network and the relay. We have no figure for those, so the p99 is a hope. On a line of 25/3 Mbit/s the
messages alone take 161 ms. [The real reader](../measurements/caseworkers-line.md#where-each-millisecond-goes) has since borne out the parts: 58 ms for the line, 40 to the servers, and 9 to decode, or 24 with 6 down.

## The kernel, and those that lost

The kernel is the prototype's. It multiplies in [24 bit planes](scan-planes.md), cut along each row, so that no word mixes two stripes and any one can be replaced.
`total ^= plane & selector` is one instruction, so 32 bytes cost 24 instructions for each query. That puts an H200's ceiling at 5,031 queries a second.

The prototype can shape its inner loop in many ways, and its `results/` has their times. These are for 48 queries over 4.38 GB, on Vulkan, one run each:

| Queries for a thread | Bytes of a row for a thread | Rows loaded ahead | ms |
| --- | --- | --- | --- |
| **4** | **32** | **4** | **16.1** |
| 3 | 64 | 2 | 17.8 |
| 4 | 32 | 2 | 18.4 |
| 4 | 64 | 1 | 21.0 |

For 2 or 3 queries, 64 bytes a thread was a tenth quicker (1.77 ms against 2.02). We gave that up, to have one loop and one size of tile.

**CUDA lost on what it asks of an operator.** It was quicker for one query (1.29 ms against 1.61) and slower for 256 (84 against 78). But it compiles at run time, so every
server needs NVIDIA's toolkit, it kept a core of the host busy, and it runs on one maker's cards.

**The matrix instructions are out of reach, or not worth it.** Measured alone, in CUDA C++, the one-bit instruction would allow 49,000 queries a second, and the 8-bit
one 6,100. Vulkan's matrices have no one-bit type. CubeCL 0.10 has none either, and its CUDA backend cannot write the `.and.popc` that the instruction needs. Rust's own
`ptx-kernel` is not in the stable compiler. The 8-bit one can be reached, but its ceiling is a fifth above ours before any bit is spread into a byte, so we did not build it.
So the best published system, at 24 TB/s on a smaller card, stays ahead of the prototype's 13.

## CubeCL only compiles

The prototype ran its kernels through CubeCL's runtime and wgpu. That had three faults for a server. It panics without a driver, and a panic ends our process. It takes
a software driver without a word. And it stalled: at 2,000 queries a second its p99 was 13, 61 and 87 ms in three runs, where CUDA's was 11.

The cause of the stalls is not proved. We suspect that the runtime asks the driver for memory in the middle of a run: with wgpu's allocator made to print, it took a new block
of 32 MB after the open loop had begun. On the software driver that is instant, while a card's driver must pin or clear it. The same print beside the slow passes, on a card,
would settle it.

So the build script now compiles the kernels to SPIR-V, and the program calls Vulkan itself, through `ash`. That is 490 lines with `unsafe` in them, which is the price. In
return every failure is a `Result`, no pass asks the driver for memory, and the program gains two crates. CubeCL's 80 run only in the build. We had expected CubeCL's
compiler to be hard to use without its runtime. It takes 20 lines, provided that kernels get their sizes in an array and never ask for an array's length.

## Tiles, not padded rows

The prototype padded every stripe to the full width, so a library of short documents would have cost as much as one of full slots. We weighed three layouts, on paper:

| Layout | Why not |
| --- | --- |
| A matrix for each of the 16 widths | Each has spare room of its own and grows on its own, and a stripe that changes width leaves a hole that no other width can fill. |
| A list of tiles for each band | No waste, but every row's address is one more load, in the loop that NVIDIA's compiler is so ready to spoil. |
| **Pages of 256 tiles of one band** | The inner loop is the prototype's, over consecutive memory. Each band wastes at most a page, which is 68 MB in all. |

Each page writes its own sums, and those take 32/256 of the shard's memory for a pass of 32 queries. That is why a pass has no more than 32: the prototype did 3,007 a second
with 32 and 3,292 with 256. It is also most of what the card holds beyond the shard.

The prototype labelled a slot with a range of snapshots, and multiplied a query's factors out on the card. A server's scan is given views and coefficients, not snapshots'
numbers. So each query now brings the stripe that its view has in each slot, and a piece leaves the card when the server has dropped it. That sends 166 KB for a query,
not 1.6 KB, but the card has no rule of its own about snapshots that could disagree with the server's.

## Checking every sum

The first idea was to have the processor repeat a few columns now and then. A flipped bit spoils one column of 43,776, in nearly every answer from then on. Checking 64 columns
of every answer would find it after 680 wrong ones on average, and reading them is 100,000 cache misses.

A linear fingerprint finds it in the first. The processor keeps 16 bytes for each row, scans those while the card scans the rows, and compares. At full size that costs
93 µs for a query, and copying and fingerprinting its answer 8 µs more (the best of 60, with warm caches, on one core of a busy AMD EPYC). The relay's
[fingerprints](naming-liars.md) were not reused: they must hold against a liar, and take 8 products for a byte where these take one.

One step of that check adds into a table of 256 entries, by coefficient, as the kernel reads its selectors from one. No branch and no count depends on a coefficient, and
a server sees its own coefficients anyway.

Every fault then has one remedy: close the card, let the processor answer, and fill the card afresh a minute later. The host has the shard anyway, to serve its peers.

## Tests

The tests run on Mesa's software driver, and all passed under Vulkan's validation layer too. Because the processor steps in, a wrong kernel still gives right answers, so
the tests also assert that the processor did nothing. Five bugs were planted by hand, and each failed at least two tests: no check of sums, one wrong weight, places never
freed, no copy when the buffers grow, and new slots shown to old snapshots.

The software driver compiles a kernel when it first runs, which held one pass up for 1.4 s. So every kernel runs once before the server listens.

A lost card and a full one are only imitated in the tests. Neither has been seen on real hardware.

## Still no card

After `4d0bcc67` we asked for an H200 24 more times, and got none. This scan's benchmarks and a kernel for the one-bit matrix instruction were built for it.
One fault was mended on the software driver: a server counted its archive as part of its shard, and so refused to start on a card that was large enough.
