# Bug 1361: a founding that was cut short could not be repeated

**Fixed.** Found by a review of the operator's tools, made within the project, on real processes. `node join --genesis` took a folder of `shards` whose copying had been cut short. The library never served,
and a second join with the whole folder copied nothing.

**Cause.** It saw only that the folder was there, and then stored a head, which marks a server as begun.

**Fix.** `node join` and `migrate node` first check every blob and piece in the folder against the genesis, and name the first that is missing or damaged.
A server that migrates after the library has gone on needs no such folder (a part of bug 1179).

**Test.** `a_shard_that_is_not_whole_is_refused_and_a_node_that_ran_before_the_end_keeps_its_old_files_apart`.

**Cost.** The folder is read once more by `node join`, and twice by `migrate node`.

A first `tenant sign` that was killed between its last two renames left no `tenant/roster`. The fix of bug 1059 mended that too, as the case `1361-killed-…` shows.
