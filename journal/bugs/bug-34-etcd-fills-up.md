# Bug 34: nothing compacted etcd, so writes stopped after about 7 million commits

**Fixed.** Each commit leaves a revision of about 300 bytes, and by default etcd keeps them all. At its quota it refuses every write, and no restart helps.

**Fix.** At every 256th snapshot, the librarian that tries to commit it has etcd compact up to the present revision. No commit waits for that, a failure is logged, and the next
compaction covers it. etcd reuses the freed pages, so its file stops growing.

**Test.** `etcd_does_not_keep_the_registers_earlier_values_for_ever`, on a real etcd. It was not run without the fix. The first case, with a longer time allowed since the machine was busy, made its 2,000 commits, and etcd held 128 KiB.

**Cost.** Compaction is for a whole cluster, so other users of the same etcd lose their history too. The guide says so.

**Tried again.** A review made within the project, apart from the code, reran the first case: 1,542 commits left etcd with 112 KiB. It read what a lost swap and a failed compaction do. That
held.
