# Bug 362: writes are refused while a new cell fetches the catalog over a slow line

**Open.** This is the older entry [A26](bug-360-older-entries.md).

**Cause.** Every commit after `publish` waits until 34 servers of the new cell have applied it, for 3.5 s. Nobody lets them in before `publish`, so only then can they fetch the checkpoint's list of stripes and the manifests since.

**How much.** In the simulation, at 400,000 names, a new server first fetches 1.1 MB of the checkpoint's 5.2 MB, and no write failed. With each part 3 s late, all four writes of the first 2 s failed, one with an unknown outcome.
It passes by itself, nothing is lost, and reads do not need the new cell.

**Not done.** A librarian could go on under the old roster until the cell has caught up. That changes which cells a commit waits for, on which promise 4 rests, and a short pause in writes at a moment that the tenant chooses did not seem worth that risk.

**Test.** `known_bug_362_writes_go_on_while_a_new_cell_fetches_the_catalog_over_a_slow_line`, in `replicas.rs`.
