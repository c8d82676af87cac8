# Ten million documents, and a thousand machines

## The questions that need many machines

One machine holds neither library: 40 shards of either take about 180 GB of memory, and the peak takes over 300 cores.

1. Do ten million documents of real sizes carry 600 reads and 10 writes a second with 6 shares down, with a p99 under 500 ms on a caseworker's line? On how many cores?
   The smallest cluster for that is the one of [the earlier figures](the-peak-with-six-down.md), 40 servers of 8 cores. Its relays' 64 cores go on 32 machines and not 16, since we suspected their tunnels.
2. What does this version wait with the first tenant's 400,000 documents, on the same machines?
3. With those 100 GB on as near to 1,000 machines as can be had, most of them workers of one core, is the p99 at the peak under 160 ms? Is no read refused through the loss of 6 shares, a partition and a power cut, and do writes go on?
   Workers have never run across machines, so one share of the first cluster tries them first.
4. Added after the first cluster, whose 320 cores did not carry ten million: do workers carry them?
