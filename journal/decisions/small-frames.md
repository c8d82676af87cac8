# Small frames, cheap bytes, and what holds answers up together

## The problems

Frames of up to 4 MiB went whole and in order, and the system held megabytes more. So a pin waited behind folds, a sum behind blobs, and a cancelled
answer was sent all the same. A reader could not tell whose bytes filled its line. And with almost no scan the p99 with 6 paused was 320 to 450 ms:
at the p99, half of one read's answers spent 165 ms on a wire of 40.

Everything here ran on four cores of a machine with a load of 50 to 150. Settings ran side by side. Trust the counts and the ratios more than the times.

## What was built

Long messages go in parts of 16 KiB, by three priorities ([the format](../../docs/protocol.md#connections)), and each call counts its own bytes.

| Choice | Why |
| --- | --- |
| One message at a time in each priority | The first is whole soonest, and a receiver holds three unfinished ones at most. |
| Parts have a fixed size | A message is paid for when it begins. Its sender could otherwise make a million frames of it. |
| Whole frames of any length are still taken | They hold up nobody but their sender. |
| A commit's steps share one priority | A `Publish` that passed its `Stage` would make a server rebuild pieces that are on their way. |
| A request that has left in part fails as `Broken` | We first called it `Unreachable`, since it cannot have been served. But callers go on longer after a break, and the case of bug 1441 failed. |
| No window for each call | A caller would have to answer at once when a node asks, and [could be timed](timing-a-page.md). |
| The lead is half of TCP's window | A fixed 272 KiB is 17 s on the slowest line. A fixed 32 KiB is eight writes for an answer, and small packets where large ones are cheaper. |

## What a byte costs

By the example [`answers`](../../crates/net/examples/answers.rs) over loopback: 34 connections, 20 reads a second, three runs. A cell is the range of µs for a megabyte, and then of page faults.

| Answers of 262 KB | Sender | Receiver |
| --- | --- | --- |
| Whole frames | 1,764 to 1,915; 242 to 247 | 1,030 to 1,296; 43 to 132 |
| Parts | 953 to 1,810; 40 to 231 | 1,064 to 1,230; 65 to 103 |
| Parts, and the heap keeps its free end | 820 to 894; 7 to 10 | 849 to 879; 8 to 14 |
| **Of 87 KB:** whole frames | 1,824 to 2,068; 234 to 236 | 1,323 to 1,534; 10 to 22 |
| Parts | 1,992 to 2,064; 231 to 235 | 1,357 to 1,694; 16 to 63 |
| Parts, and the heap keeps its free end | 986 to 1,058; 4 to 5 | 1,237 to 1,289; 6 to 8 |

**We had blamed the seven copies, and the largest cost was page faults.** glibc gave a heap's free end back after each burst. Parts by themselves change nothing that these runs can show.
Real nodes gain less than the example, since glibc raises its thresholds once a large block has been freed. With 40 servers, 6 of them paused, and one relay at 20 reads a second, in one run of each:

| For a megabyte of traffic | Servers' faults | Their ms, with the scan | The relay's faults | Its ms | Its memory |
| --- | --- | --- | --- | --- | --- |
| glibc's defaults | 76 | 6.7 | 25 | 1.62 | 174 MB |
| Up to 32 MiB kept | 39 | 5.5 | 12 | 1.46 | 251 MB |

Of a receiver's time, 27% is now copying in our process, 13% AES-GCM and 6% the system's copy. Two of our three copies are within rustls.
TLS records of our own would save those: at most 0.2 ms a megabyte, or 3% of a core at a relay's peak (estimated). That is not worth owning a record layer.

## What holds answers up

Plain sockets in two network namespaces, 40 ms apart, with reads at random moments. The rig is at the tag `archive/renewed-bbr`. Cells are an answer's median / p99 in ms, for 262 KB at 20 a second in packets of 1,500 bytes, unless a row says otherwise.

**The relay's own link explains the stall.** All of a read's answers come at once and share it. On the rented machines it was a tunnel that carries about 200 MB/s.
With that rate, 19 reads a second, 34 connections and packets of 60,000 bytes:

| A read's bytes | The link is busy | An answer | A read's last answer |
| --- | --- | --- | --- |
| 3.0 MB | 28% | 54 / 76 | 57 / 89 |
| 4.9 MB, as with 6 paused | 47% | 62 / 121 | 69 / **159** |
| 8.9 MB, with six sums from each | 85% | 159 / 829 | 225 / 1,097 |

No socket option mends that. It takes fewer bytes, more relays or a quicker link. The traces agree with it, but it was not confirmed on those machines.

**On a clean path an answer does take one round trip.** BBR never leaves its start, since each burst ends before it has found a limit, and it paces at 650 Mbit/s or more.
The receiver's window held it up for under 1% of the time. But now and then BBR does cut a connection to four packets for 200 ms, and after a loss it paces at about the rate that it has seen.
An unprivileged process can undo both, by choosing Reno and then BBR again, which keeps the window and forgets the rest. We tried *renewing* it so before each answer:

| | BBR | Cubic | Always renewed | Renewed while under 1% is sent twice |
| --- | --- | --- | --- | --- |
| A clean path | 46 / 62 | 43 / 57 | 45 / 60 | |
| The same in packets of 60,000 bytes | 45 / 62 | 43 / 60 | 44 / 61 | |
| One read a second | 48 / 66 | 166 / 283 | 44 / 54 | |
| The last of 17 answers of 87 KB | 57 / 281 | | | 55 / 138 |
| 0.3% of bursts are lost | 53 to 58 / 241 to 1,940 | Seconds | 43 to 47 / 124 to 141 | 45 / 339 |
| The receiver stalls for up to 200 ms every 2 s | 49 / 207 | | 48 / 187 | |
| 80 Mbit/s with a queue of 15 ms | 71 to 79 / 202 to 289 | | 127 / 357, with 18% sent twice | 77 / 264 |
| Six share 600 Mbit/s with a queue of 30 ms | 63 to 65 / 144 to 917 | 62 / 214 | 65 / 313 to 327, with 5% sent twice | 64 / 260 |

**Plain BBR stays.** Renewing wins on clean and on lossy paths, and mostly loses where answers overflow a queue together, which is a relay's usual trouble. Looser guards did better on the lossy path, and far worse on the shared one.
A cut hits one connection at a time, so one spare server hides it. Try renewing again where relays have links of 10 Gbit/s and no spare is asked.

## Three assumptions

| It was assumed | Found |
| --- | --- |
| BBR only remembers the rate | Wrong, as above. With packets of 60,000 bytes four of them are nearly an answer, which hid it. |
| Little waits in the system | Wrong: up to 4 MiB could. `TCP_NOTSENT_LOWAT` now follows the lead, on Linux. |
| 30 s is enough for any reply | Wrong: a blob of 1 MiB takes 64 s on the slowest line. A reply may now fall 30 s behind that line, and a front waits as long as it needs. |
