# Tracing in the product

## The problem

At `ff512f66` a read with 6 servers down took about three times [the limit](../measurements/where-the-time-goes.md), and nothing that the product reported could say why. Its metrics are histograms for each node.
A read waits for the last of 32 to 34 servers, so the question is about single retrievals: which server was last in this one, and in which phase did it lose the time?

The first table was made with a patch. That had to be carried from build to build, was of no use to an operator, and wrote whatever text a caller gave it, without a bound.

## The options

| Option | For | Against |
| --- | --- | --- |
| Keep the patch | No code in the product | It touched the scan, the gathering and the relay's queue, which are the parts that get rewritten. And what is measured is then not what is shipped |
| More histograms | Always on, and no record of single reads | They cannot say who was last, or join a relay's view to a server's. Not built |
| Events through the `tracing` crate, or OpenTelemetry | Known tools | A field takes anything that prints, so only care would keep a query or an address out. Joining would need a trace's context on the wire. Not built |
| Servers send their times in each answer | No joining, and no files on servers | More bytes in every answer, and a finer clock on the server for every reader who asks it. A cancelled query tells nothing. Not built |
| **Typed steps, sampled by ticket, in a bounded file** | Nothing new on the wire, and the types say what a trace can hold | Somebody must collect the files |

## What was built

[`net::trace`](../../crates/net/src/trace.rs) takes a ticket and steps. A step is 8 bytes of an enum, with a share, a count, a size or a time, so no key, seed, address or text fits. It reads the clock itself.
Only a node switches it on, and a reader's program never does. [The manual](../../docs/monitoring.md#trace-slow-reads) has the lines that it writes.

- **The ticket alone chooses.** It is a random number that the relay already sends to every server, so all trace the same quarter without being told. Keeping only slow or failed retrievals would be cheaper, but then a node's work would depend on how one went.
  Urgent queries all have ticket 0, so a server's side of those is not traced.
- **A probe looks like a retrieval.** The patch also timed the fold, which only a reader's retrieval has. Whoever saw such a trace could tell afterwards which tickets were probes. The fold took under 2 ms, so it is left out.
- **It has no word for the kind of request.** The size of a sum keeps look-ups apart from documents.
- **Everything has a bound:** 256 steps for a retrieval, 1,024 retrievals waiting to be written, and two files of 32 MiB. Past the first two, steps or lines are left out. A direct reader chooses its own tickets and can have all its queries traced, which only turns the files over sooner.
- **A timeline ends when it is dropped,** so a refused or cancelled query has a line too. The patch lost those, and they are the slow ones.

What the cores do is not in the trace. The benchmark reads that from the kernel, and so it has it for builds without tracing too.

## The cost

The thread that writes took 67 µs and 117 bytes for each line of a server, over 10,799 lines, and 122 µs and 1.6 KB for each of a relay's 300. That was the kernel's count for the thread, in `bench/caseworkers small` on a busy machine.
At 600 reads a second a server writes 150 lines, which is a hundredth of one core. We had guessed a thousandth. It wakes and opens the file for every line, which lets an operator delete that at any moment, and batching would save too little to give that up.
On the retrieval's own path a step is one reading of the clock, and for the other three quarters one test. We could not measure an effect on the wait: on four crowded cores, two turns each gave medians of 651 and 453 ms without it, and 477 and 798 with it.
In a comparison the new build is the one that traces, so any cost counts against it.

It is off by default all the same, since a node otherwise keeps no record of when single reads took place.

## The benchmark around it

The old one began each run by the clock. It lost one run because a server was still making its shard, and another because the devices had not opened. Its hosts now wait for one another at each step.
It also times a plain read of memory before every run, so that the limit is that of the same machines in the same minute.
