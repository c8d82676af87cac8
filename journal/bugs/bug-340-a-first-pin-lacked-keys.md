# Bug 340: a new reader lacked the keys of servers that were up

**Fixed.** This is the rest of [bug 23](bug-23-leaked-key-never-expires.md). The reader sent those shares empty queries, which cost spare answers or a second try, and stopped the wiretap.

**Cause.** A relay did not wait at all for the offer of a server whose link had just been reset, and only 200 ms for any other. A reader without a relay waited as briefly.
The simulation shows both: with 6 down and 4 hanging up, the pin lacked ten keys. That the wiretap met just this is still inferred, as its runs kept no pins.

**Fix.** For a reader that has hardly any keys, both wait up to 800 ms. They stop sooner if every missing server is lost or has been silent for 500 ms, and a relay also if it has failed three calls.
Later pins wait as little as before, so a server that keeps its key back gains the long wait once, and not at every read.

**Tests.** [`late_keys.rs`](../../testing/simulation/src/late_keys.rs) has four. The two that demand the keys failed without the fix, and two bound the wait for servers that are out, refuse or dawdle.
The wiretap is again as it was: every query of the coalition must open. The five TypeScript tests no longer ask again for keys.

**Cost.** A server that shows signs of life and withholds its key adds 0.8 s, where it was 0.2, to a reader's first pin and to one every 45 minutes. So it does to every `lanternfold get`.
One that has just fallen silent adds 0.5 s. Without a relay, any silent one does.

**The limit.** The wait must end, so a key that comes later still is left out, as that of a server that is down. A later pin brings it.
The wiretap met that once, at `953137a`, on 32 cores with a load of over 200: a query did not open, and `every_planted_leak_is_caught` stopped. That a key was late is inferred. Given the processor first, it passed.
In the same run another test of planted leaks lacked the power to see its leak, with 28 ms of noise. Both need a quiet machine, and neither was changed.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. 48 of 48 new readers succeeded within 0.6 s, with all up or 6 down.
