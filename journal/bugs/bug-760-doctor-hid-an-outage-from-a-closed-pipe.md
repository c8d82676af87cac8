# Bug 760: in an outage, `doctor` exited with 0 if nobody read its output

**Fixed.** Found by a tester, in a review made within the project, apart from the code, on real processes.

**How it showed.** With 7 servers killed, `doctor | true` exited with 0, 4 times of 4. With `head` or `grep -q` it was a race.

**The cause.** That of [bug 714](bug-714-a-closed-pipe-hid-a-stale-list.md): a closed pipe ended the command as a success, before it looked for an outage.

**The fix.** `doctor` prints as `ls` does, and goes on to its exit code. We read every other command for the same fault. `log | head` left out its last word, which says whether the log has a gap, and now goes on too.
The others have nothing left to decide when they print, or end with a code other than 0 if they cannot print.

**Tests.** `the_slack_runs_out_and_the_outage_names_the_operators` now also has a pipe that nobody reads, and failed without the fix. A test in `undoing.rs` has one for `log`.

**Cost.** None.
