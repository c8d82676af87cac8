# Bug 464: a server that was 300 ms away left three liars uncorrected

**Later:** a reader now [waits 1.5 s for one server that stalls](#one-silent-server), and the test that was expected to fail passes. A new reader still does without a server that far away.

**Partly fixed.** It is a remainder of [bug 341](bug-341-a-late-answer-left-liars-uncorrected.md), and gives no wrong bytes.

**How it showed.** Found by a tester of the readers' fixes, in a review made within the project, apart from the code. With three liars, and one honest server at a round trip of 0.30 or 0.35 s, 24 of 24 runs of `get --direct` failed verification.

**The cause.** The wait for spare answers left out links that had been silent for 300 ms, which such a link is after every request.

**The fix.** A server that the reader has ever heard from may be silent for 0.5 s, as it may before a first pin. That holds at every read, so nothing follows from the decoding.

**What failed.** We first waited for such a server for the whole 1.5 s. But a distant server looks just like one that has stopped, and `six_servers_down_and_all_other_keys_lost_cost_one_more_try` then saw a read take 1.7 s, where it allows one.

**The test** is `a_reader_without_a_relay_corrects_three_liars_although_an_honest_server_is_distant`, whose form with a silence of 0.5 s failed without the fix. In the first case 12 of 12 reads at those distances succeeded.

**Cost.** A read without a relay takes up to 0.5 s longer just after a server has fallen silent.

**What is open.** A server that is further away still counts as down, and 39 answers correct two liars. `known_bug_464_…` shows it. Links would have to know their round trips, and a new reader would have to wait
longer than 0.8 s for a key ([bug 340](bug-340-a-first-pin-lacked-keys.md)). That was not tried.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. 36 of 36 reads succeeded with an honest server up to 0.35 s away.

**Looked at again,** by reading, and left open. A reader may not wait longer only after decoding has failed, since that would show. So it would have to wait at every read, and until a distant server's first reply nothing tells it from one that has stopped.
Every `get --direct` would then take seconds longer while any server is paused or cut off, which the test named above forbids. Remembered round trips would help only a reader that stays open.

## One silent server

One silent server cannot be told from one that has stopped, but it can be told from six. A reader that has heard from it before now waits for a lone one as long as for any spare answer, 1.5 s, and for several 0.5 s as before.
That holds at every read, whatever the decoding would find. It costs an open reader without a relay up to a second more, just after one server has stopped.

A new process has never heard from that server, and does not wait for its key. There it counts as down, and 39 answers correct two liars. Waiting would cost every `get --direct` seconds while any server is cut off, so that stays.
`known_bug_464_…` shows it for a server that is 1.2 s away. At 0.45 s a new reader corrects all three.
