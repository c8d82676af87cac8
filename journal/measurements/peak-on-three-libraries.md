# The peak on three libraries

## The question

With 6 servers paused, [the slowest 1% had waited 1.5 to 2.8 s](three-versions.md) on 320 cores. Is the wait with 6 down only a matter of capacity? If so, it should nearly vanish on a library that costs little to scan.

## The runs

`bench/caseworkers` ran `4d0bcc67` on 40 eight-core Zen 5 servers, 40 ms from 16 four-core relays, with a four-core librarian and 13 machines of readers. It offered 600 reads and 10 writes a second,
and paused 6 servers from second 40. The libraries had 400,000, 200,000 and 20,000 full documents of 256 KiB. It was one sitting, with one run of each, of 100, 80 and 80 s.
Traffic went through tunnels that use the machines' own cores.

All 163,482 operations were checked, and none was wrong or refused. [The raw data](../../bench/results/peak-4d0bcc67) has each run's settings in `runs.jsonl`, and this prints every table:

```sh
bench/caseworkers-tables show bench/results/peak-4d0bcc67
```

Waits are median / p99, in ms. The line has 100/20 Mbit/s and 30 ms.

| Documents | On the line: healthy | 6 paused | p99 of the worst 10 s | Beside the relays: healthy | 6 paused | MB into relays a read | Servers' busy cores, 6 paused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 400,000 | 388 / 568 | **515 / 831** | 1,402 | 325 / 463 | 455 / 743 | 2.8, then 6.1 | 238 |
| 200,000 | 205 / 309 | 252 / 373 | 497 | 150 / 214 | 194 / 307 | 2.0, then 5.0 | 236 |
| 20,000 | 142 / 197 | 168 / 263 | 286 | 82 / 127 | 111 / 230 | 1.9, then 5.2 | 195 |

A run has 740 to 1,020 reads on a line, so those p99s rest on a few, and 2 to 7% of the lines' packets were over 2 ms late.
A plain download on the same lines took 174 to 200 / 245 to 284, and with BBR 55 / 64 to 81. Uploads took about 1,650 / 2,700.

## What it shows

**It is not only capacity.** With a twentieth of the data, 6 paused servers still raise the p99 by a third, and relays still take in 5 MB a read.

The p99 of 831 ms is well below the earlier 1.5 to 2.8 s. But that was another sitting, and the two commits were not run in turn, so we claim no gain.

| | The limit | Measured |
| --- | --- | --- |
| A read with no scan | 104 ms: 58 for the line, 40 to the servers, and 6 to decode | 168 / 263 with 6 down and 20,000 documents |
| Bytes into relays with 6 down | 3.0 MB: two sums from each of 34 | 5.0 to 6.1 |
| One turn over 4.4 GB on eight cores | About 92 ms, to read it from memory while all 40 do | About 280 healthy, and 400 with 6 down |
| 320 cores with 6 down | 1,290 a second: 34 × 8 × 665 G multiply-adds over 32 scans | About 640, at `791c18e` |

## What was not measured

Library format 4, with its new reader and retries, came afterwards and has not been run at the peak.
