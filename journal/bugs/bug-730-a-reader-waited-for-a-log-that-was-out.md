# Bug 730: a reader waited for a log that only a silent replica had

**Its rule and its tests have gone** with the replicas. See [One server for each share](../decisions/one-server-for-each-share.md).

**Closed** by [Retries without a deadline](../decisions/retries-without-a-deadline.md): the search for the log may take as long as it needs. What follows is from before that.

**Partly fixed.** Found by seed 0 of `seeds_with_long_documents_keep_the_promises`, once other fixes had changed its timing.
A replica had been added, the old one was cut off, and a reader whose head was older than the new replica's log was refused at its deadline, with 40 servers up.

**Cause.** A new replica starts from a checkpoint, and lacks the manifests before it. Its servers all said so, but the relay went on waiting for the silent servers of the old one,
since a search ended only when no more than a quarter of the calls were open. That left the reader no time to fetch the checkpoint instead.

**Fix.** A search that is made for a reader ends after twice a usual call without news, if over a quarter of the peers have said that they lack the thing and all the rest count as lost. The reader then starts from the checkpoint.
Servers that catch up wait as before.

**Test.** `a_reader_from_before_a_new_replicas_log_is_served_while_the_old_replica_is_out`, in the simulation's `regressions.rs`, takes 3.7 s without the fix, and fails. The seed passes unchanged.

**Cost.** If the old replica was about to return, a reader downloads a checkpoint where a few manifests would have done. No format or message changes.

**What is left.** A tester, in a review made within the project, apart from the code, found on real processes that a command which had heard of the new replica, and had not caught up since, was still refused at its deadline.
It first waits 2 s for the servers of its profile, which are out. The relay then searched twice for the missing log to answer `GetCatchUp`, and once more when the reader asked for it.
Each search asks the servers one after another and then waits 400 ms, and they do not fit in the 2.4 s that such a command has left. `known_bug_730_…` shows that with cells of 40, and is expected to fail. No answer is wrong, and it takes a whole replica that is silent.

**What failed.** A relay that ended its reply at the first short page saved one search. But the first read was still refused in 4 of 4 runs on real processes, on a machine with no idle time,
and the change's own test failed once it stood beside other fixes, with a search of 1.1 s. So it was taken out again, with that test.
We did not shorten the first wait, which is a device's way back from a thief's roster. Nor does the reader take one relay's short reply to mean that the log is gone, since the manifests show a fork more surely than a checkpoint.
A relay that remembered what the servers lack, or asked them all at once, might do. Neither was tried.
