# Bug 341: one late answer left three liars uncorrected

**Fixed.** On a busy machine, 3 of the 83 reads of `a_direct_reader_corrects_three_liars_and_names_them` failed verification. None gave wrong bytes.

**Cause.** Correcting three liars takes all 40 answers. A reader without a relay gave the last ones 0.3 to 0.4 s, and did not wait for a [late key](bug-340-a-first-pin-lacked-keys.md) either.
The simulation fails in the same way with one honest server a second late. The first run kept no trace, so we cannot tell which of the two it met.

**Fix.** It waits up to 1.5 s for servers that show signs of life, as far as its deadline allows, and at least 0.4 s. It does so at every read, so nothing follows from the decoding.

**Tests.** `a_reader_without_a_relay_corrects_three_liars_although_an_honest_server_is_late` failed without the fix. `the_wait_for_a_spare_answer_that_never_comes…` keeps a read within 5 s. The first test is unchanged.

**Cost.** A read without a relay is as slow as its slowest live server, by up to 1.5 s. One that shows signs of life and never answers adds all of that.

**The limit.** A server that is later still, or silent for 0.5 s ([bug 464](bug-464-a-distant-server-left-liars-uncorrected.md)), counts as down, and 39 answers correct two liars. The read then fails with an error, as [the threat model](../../docs/hostile-parties.md#servers-that-answer-wrongly) says.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. It found bug 464.
