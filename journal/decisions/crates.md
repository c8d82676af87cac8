# Splitting the top crate

## The problem

At `d7075b0`, `crates/lanternfold` had 10,077 of the product's 43,536 lines of Rust, or 23%. It held the command, the running of nodes,
the tenant's tools, the front, the reading room, the reading of PDFs, and test libraries. The simulation needed one type from it, and so
depended on a PDF interpreter and on the tenant's tools. Nothing kept these parts from importing one another, and they did: a real
library's genesis was made by the generator of test documents, and an upload's details were read through the reading room.

## What was chosen

Six crates, each named for what it does (`c554eac`). [ARCHITECTURE.md](../../ARCHITECTURE.md#the-tree) says what is in them. The two small crates
`doctor` and `indexer` became modules beside the code that feeds them. The product now has 18 crates. The largest, `client`, is 17% of it.

| Considered | Why not |
| --- | --- |
| Fold `disk` into another crate | The client, the server and the librarian all use it. The only crates that they share are about other things, and most do no I/O. |
| Put the front into `node` | The reading room uses the front's framing, and would then depend on the server and the librarian. |
| Move all of `testbed` to `testing/` | `up` is a command of the product, and needs `--documents`, `--sizes` and `--case-names`. So only `cluster` moved, to `lanternfold-trial` (`87824a1`), and the four examples. |
| Move the command's tests to the new crates | Nearly all run the program, which Cargo builds only for tests of its own crate. |

## Lines

All lines of `src/**/*.rs`, with comments and the tests that lie there. The later columns include other work that landed in between.

| Crate | `d7075b0` | Split, `c554eac` | Shortened, `a422c21` |
| --- | ---: | ---: | ---: |
| `lanternfold` | 10,077 | 2,772 | 2,511 |
| `operations` (before, `doctor`) | 645 | 2,468 | 2,505 |
| `front` | | 1,719 | 1,675 |
| `testbed` | | 1,349 | 1,078 |
| `node` | | 1,025 | 1,046 |
| `room` | | 956 | 940 |
| `intake` (before, `indexer`) | 470 | 933 | 940 |
| `librarian` | 3,263 | 3,263 | 3,288 |
| `server` | 3,270 | 3,270 | 3,219 |
| `gpu`, `text` and `disk` | 3,798 | 3,798 | 3,794 |

This work alone took 540 lines out of the product. **Of those, 354 moved to `testing/`, and only 186 were deleted.** The 432 lines of
the examples moved too, and are not counted above.

| Commit | Deleted, net | What went |
| --- | ---: | --- |
| `c554eac` | -30 | Nothing: the new crates' roots and imports are added. |
| `87824a1` | 51 | A second description of a cluster, beside its command line. |
| `4df7dbe` | 52 | Three ways to turn down bad input, now `require!` and `bad_input!`; repeated code for folders and rosters. |
| `97423fb`, `a422c21` | 113 | Layers with one use: two of the front's three types, the scanner's forwarding, a second way to open a server, a trait for the PDF sandbox, and two fields of a PDF that nothing read. |

## A wrong guess

We expected to delete 1,000 lines as repeats and dead code. They were not there. A search for runs of five or more like lines found
hardly any in these crates outside tests, and a count of the uses of every public name found next to nothing unused. What is left to
remove is design, and was not tried:

- The server keeps and repairs the archive's volumes (`volumes.rs`, 180 lines) apart from the shard's pieces, with much the same states.
- There are three loops that accept HTTP connections, in the front, the monitor and the room, each with bounds of its own.
- The room's `Library` trait (130 lines) exists so that a test can record every call that the room makes. That test guards the reader's privacy.

`node`, `front`, `operations` and `testbed` still return `anyhow` errors, which their callers print. The few that decide an exit code
have types of their own.

## Before and after

At `ab73890` the product has 43,355 lines of Rust, from 43,536, and 11,367 of TypeScript, from 11,250. So it is 64 lines shorter, and **only because 354 moved to `testing/`.**
The mending of the faults that the audit and the seeds found, done in the same hours, added more than the tidying took away.

We timed `d7075b0` and `f335fb4` alternately on one 32-core AMD EPYC without GFNI, with 10,000 full documents and 10 writes a second ([the data](../../bench/results/before-and-after-tidying.csv)):

```sh
bench/sweep NAME 100 --seconds 30 --documents 10000 --sizes full && bench/capacity NAME 2500 --documents 10000 --sizes full
```

| Runs 1, 2 and 3 | Before | After |
| --- | --- | --- |
| Median at 100 a second, ms | 173, 199, 224 | 188, 220, 206 |
| p99 at 100 a second, ms | 313, 329, 377 | 326, 361, 387 |
| Answered a second, of 2,500 offered | 213, 158, 168 | 210, 113, 145 |

At a load that the machine can carry, the medians after lie within the range before, and the p99 is 3 to 10% higher in each pair. **Under twelve times its capacity it answered fewer in each pair,** by 1, 28 and 14%.
The machine itself changed by a quarter between runs, so three pairs do not settle it. If the loss is real, we would suspect [the later shedding](even-queues.md) before the tidying. We did not separate them.
