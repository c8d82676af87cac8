# Bug 542: a node ended when it could not write its log

**Fixed.** Found by a tester of the core on real processes, in a review made within the project, apart from the code.

**How it showed.** Another program filled the disks on which seven servers had their logs. All seven aborted, reads were refused, and none could be started again. A pipe whose reader had gone did the same.

**Cause.** The logger reported its own failure on standard error, which was the same file, and a failure there is a panic.

**Fix.** Lines that cannot be written are dropped, also in the indexer that `up` runs.

**Test.** `a_node_runs_though_its_log_cannot_be_written` failed with the old program. The first case passes.

**Cost.** Nothing says that lines are missing.
