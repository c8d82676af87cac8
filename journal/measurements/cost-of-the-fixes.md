# What did the fixes cost in speed?

About 60 fixes of correctness landed between `1c2d224` and `e185167`. We expected four to cost something: a proof for each write's receipt (bugs 6 and 10),
asking `GetHoldings` while displaced pieces wait (1 and 2), offers signed for a reader's pin (23), and the questions that a server asks as it starts (1 and 14).

**On a small, healthy library at a light load they cost little.** A running reader's reads are no slower, and a put takes about 4 ms longer, of 1,060. Processor time was
4% higher, which is less than the runs differ among themselves.

## Figures

Release builds of the two commits ran in turn, four times each, on a quiet machine with 32 virtual cores (AMD EPYC). No run was left out. The library had 500 documents of
mixed sizes, 40 servers, a relay and a librarian. Every trial offered the same 213 reads and 58 writes in 20 s. Times are in milliseconds: the median of the runs, and their range.

| | Before, `1c2d224` | After, `e185167` |
| --- | --- | --- |
| Read, median | 15.4 (15.0-16.1) | 15.4 (15.2-15.7) |
| Read, p99 | 27.2 (22.1-29.6) | 25.7 (23.8-27.9) |
| Put, median (1,000 of it is settling) | 1,057 (1,049-1,059) | 1,061 (1,060-1,068) |
| Put, p99 | 1,130 (1,115-1,146) | 1,142 (1,123-1,159) |
| Refusals, and broken promises | none | none |
| All processor time, divided by the reads | 199 (169-215) | 208 (205-215) |
| The servers' part | 159 (131-172) | 166 (164-171) |
| The relay's part | 17.7 (16.9-19.5) | 17.9 (17.6-18.5) |
| The librarian's part | 14.4 (13.7-15.1) | 15.5 (14.9-16.6) |
| `lanternfold get`, a device's first (8 of them) | 76 (68-80) | 76 (68-83) |
| `lanternfold get`, later ones (48) | 61 (54-70) | 64 (56-71) |
| `up` until ready, a new library | 1,544 (1,516-1,573) | 1,627 (1,551-1,698) |
| `up` until ready, resumed | 1,094 (1,085-1,097) | 1,083 (1,076-1,095) |

Only for the median put do the ranges not overlap. The librarian's 8%, a later `get`'s 3 ms and a new library's 80 ms may be real costs too, but four runs do not show it.
The generator's lag was at most 2.3 ms at p99.

## What this cannot tell

- Which fix cost what. Only the two ends were measured.
- What a large library or a load near capacity pays. The processor time here includes the writes and all that idle nodes do, so it is not the price of a read.
- What the fixes cost when nodes fail. None did, and we did not check that any displaced piece waited, so the asking of `GetHoldings` may hardly be in these figures.
- What a further round trip costs on a real line, at a start or in a write. Everything ran over loopback. The page and the TypeScript reader were not run.
- Much about the tails. The p99 of reads is the third slowest, and that of puts is the slowest. Deletes are not in the waits, and there was one seed.
- Whether processor time changed by a few percent. The old commit's first run, on a fresh machine, was 15% below its median, and the old commit always went first.

## The command

In a checkout of each commit, after `cargo build --release --locked -p lanternfold -p lanternfold-trial`:

```bash
B=$PWD/target/release; D=$(mktemp -d); ms() { echo $(($(date +%s%N)/1000000)); }
echo "cores $(nproc)$(grep -m1 'model name' /proc/cpuinfo | cut -d: -f2)"
$B/lanternfold-trial run --documents 500 --rate 10 --writes 3 --seconds 20 --seed 7 --within-capacity >$D/out 2>$D/err
echo "trial exit $?"; tail -c 200 $D/err
tail -1 $D/out | grep -oE '"(gets|writes|refused|violations|p50_ms|p99_ms|put_p50_ms|put_p99_ms|cpu_ms_per_get|generator_lag_p99_ms|reader_[a-z_]*)":[^,]*|"cpu_ms_per_get_by_role":[^}]*}' | tr '\n' ' '; echo
for kind in new resumed; do
  t=$(ms); $B/lanternfold up --dir $D/lib --documents 500 --no-indexer >$D/$kind 2>&1 & p=$!
  until grep -qs '^ready' $D/$kind || ! kill -0 $p; do sleep 0.01; done
  echo -n "up $kind $(($(ms)-t)) ms; gets"; grep -q '^ready' $D/$kind || tail -c 200 $D/$kind
  sleep 2
  for i in 1 2 3 4 5 6 7; do
    t=$(ms); $B/lanternfold get --profile $D/lib/reader.toml --state $D/state-$kind doc-00012$i >/dev/null 2>$D/get || tail -c 80 $D/get
    echo -n " $(($(ms)-t))"
  done; echo
  kill $p; wait $p
done; rm -rf $D
```
