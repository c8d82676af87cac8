# What sealing and the new catalog cost at 400,000 documents

The aim was that nothing gets slower at this size, and that sealing adds at most 2 ms. `70c9d81f` has neither, and `0300828a` has both, with wide rows too.
Their release builds took turns on a machine with 32 cores of an AMD EPYC that ran nothing else:

    lanternfold-trial run --documents 400000 --sizes texts --rate 60 --writes 10 --seconds 20 --fault 5:pause:0-5

| In ms, run by run | Before | After |
| --- | --- | --- |
| Median wait | 84, 88, 81 | 92, 99, 83 |
| p99 | 167, 181, 147 | 168, 263, 158 |
| A write's median | 1,276, 1,264, 1,216 | 1,261, 1,299, 1,245 |
| Processor time for a read, all processes | 419, 442, 418 | 428, 419, 415 |
| The readers' part of that | 13.6, 14.2, 13.2 | 14.6, 15.0, 13.8 |

No read was refused or wrong, and each sent and received the same bytes.

**The median was higher in each turn, by 2 to 12 ms,** so the aim is not shown to be met. The readers' work explains 0.8 ms. The rest is not traced.
Each run drew its own arrivals, 56 to 62 a second, on a machine that was three quarters busy, and three runs cannot tell that from a real cost.
