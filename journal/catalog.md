# The catalog at 400,000 names

Asking a server about a name would give the name away, so every reader holds the whole catalog. It must be quick to
fetch, quick to open in each `get`, and cheap to keep current.

- A checkpoint is one run of bytes in columns, mapped from disk and searched where it lies. Columns compress well, but
  for the hashes: 12.8 MB that nothing can shrink.
- It travels as compressed blobs of 1 MiB named by their hashes, six at a time, so a relay can cache and serve them.
- Later commits travel as manifests, which the reader appends to a log. Past 4,096 changes it merges the log into its
  checkpoint, after the document is delivered.
- The servers each build a new checkpoint when one name in 32 has changed, which bounds a newcomer's log.

No other layout was built. This one was measured against its targets:

    unshare --net --map-root-user bench/reader cases --documents 400000 --slot-bytes 192 --case-names \
        --new-devices 3 --changes 0 3900 12100 --links loopback 100/20 --routes relayed

Slots are tiny, through a relay, on a very busy 32-thread Xeon (16 cores; load average 100 to 400). Case names have
about 52 characters. Times are medians from starting `get` to the written document. Every run is in
`bench/results/reader-*.csv`; these are of `b72b678`.

| | `doc-000000` | Case names | 3,900 writes later (longest stored log) | 12,100 later (checkpoint nearly due) | Target |
| --- | --- | --- | --- | --- | --- |
| Sent, current catalog | 36 KB | 36 KB | 36 KB | 36 KB | 80 KB |
| Processor time of `get` | 15 ms | 16 ms | 21 ms | 18 ms | 100 ms |
| Whole `get` on loopback | 124 ms | 84 ms | 120 ms | 66 ms | |
| New device receives | 15.8 MB | 23.8 MB | 24.6 MB | 26.3 MB | |
| Its first document, 100/20 Mbit/s and 30 ms | 1.9 s | 2.6 s | 2.6 s | 2.8 s | 5 s |

A retrieval receives 6 KB with tiny slots and 269 KB with real ones (measured at 20,000 documents; it does not depend on
their number), against a target of 300 KB. Real slots would add that download and the scan to the last row. At 25/3
Mbit/s a new device took 5.7 s with the short names.

The whole `get` on loopback includes the relay, 40 servers and a disk sync, all waiting for a busy machine, so it only
bounds what `get` adds. On the same machine when idle it took 22 ms, and at worst 27 of 9 (case names, `edcc1a6`).
"Current" is strict: a reader that comes back later also
fetches about 200 bytes for each write that it missed, so it passes 300 KB after about 150 of them.

## The wrong guess

We expected opening the catalog to be the cost of a `get`. But one took 45 to 49 ms of processor time at 400,000 names,
and 49 ms at 100. A profile put two thirds of it in AWS-LC gathering entropy from the processor's jitter at first use.
`.cargo/config.toml` now has it seed from the operating system, which gives the 15 ms above. A program that uses the
client as a library must set that variable in its own build to gain the same.
