# Bug 730: a reader waited for a log that only a silent replica had

**Fixed.** Found by seed 0 of `seeds_with_long_documents_keep_the_promises`, once other fixes had changed its timing.
A replica had been added, the old one was cut off, and a reader whose head was older than the new replica's log was refused at its deadline, with 40 servers up.

**Cause.** A new replica starts from a checkpoint, and lacks the manifests before it. Its servers all said so, but the relay went on waiting for the silent servers of the old one,
since a search ended only when no more than a quarter of the calls were open. That left the reader no time to fetch the checkpoint instead.

**Fix.** A search that is made for a reader ends after twice a usual call without news, if over a quarter of the peers have said that they lack the thing and all the rest count as lost. The reader then starts from the checkpoint.
Servers that catch up wait as before.

**Test.** `a_reader_from_before_a_new_replicas_log_is_served_while_the_old_replica_is_out`, in the simulation's `regressions.rs`, takes 3.7 s without the fix, and fails. The seed passes unchanged.

**Cost.** If the old replica was about to return, a reader downloads a checkpoint where a few manifests would have done. No format or message changes.
