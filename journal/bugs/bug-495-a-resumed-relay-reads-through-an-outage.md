# Bug 495: a relay that has just resumed answers for a second in an outage

**Fixed since.** What is read within 0.1 s of a late sign of life counts as just as late, unless it answers a later call (`Backlog` in `calls.rs`). So a relay that resumes calls the servers before it answers, which costs a round trip and refuses no sound read. The expected failure is an ordinary test.

**Open.** Its answers are right. The promise is that they are refused from 2 s after the outage began.

**How it showed.** The developers' search of fresh seeds at `74c6559` found it in seed 721789, which fails so at `91614a8` too. The only relay was paused, one server too many then went out, and the relay resumed 7 s later.
Four reads through it completed in the next 1.3 s, from the servers that were left.

**Cause,** read from the seed's log. A relay must find an outage for itself, and one that was paused has not been looking. One server fewer than the limit is enough to decode.
The test shows one way in which it is misled. Each reply that waited in a buffer counts as a sign of life from half a second after the one before, so many of them reach to the present.

**What is left to try.** A relay that finds that it was paused could refuse reads until it has heard from the servers. That would cost sound reads after every stall.

**Test.** `known_bug_495_…` in `relays.rs` is expected to fail. It pauses the relay while 30 reads are under way.
