# Bug 1744: an expired version stayed whole in `data.before`

**Fixed** for the copies that a purge clears. Found by a test of the operator's tools, made within the project. `salvage` of the upgrade's copies gave a version whose time was up.

**Cause.** A server cleared its copies only after a purge, as [bug 1070](bug-1070-a-purge-left-the-document-in-copies.md) chose.

**Fix.** It carries each expiry into them, once it has erased the version from its own folder and a write quorum holds everything.

| The version was replaced or deleted | The copy loses |
| --- | --- |
| Before the copy was made | Only its volume and its row |
| Afterwards, or in the 16 s before | All that the server has erased, as after a purge. The version lies in one of its stripes, and a server cannot tell which |

So a copy keeps all its documents for `restore_days`. A volume that is dropped before its time, as by `give-up`, does not count: the copy may be all that is left of it.

**Rejected.** Clearing as after a purge at each expiry. In a busy library that would strip the copy within an hour of the upgrade.

**Tests.** The case 1744, also with `earlier`, `later` and `none`, and those of `server/src/expiry.rs`.

**Cost.** Where `restore_days` is 0, the first write that replaces, deletes or moves a document clears `data.before` and the founding `shards`. The server then lists its copies once a second while such writes go on.

**Limits.** Other copies, such as `data.old`, stay as they are. A server that is stopped within seconds of an expiry, and of a checkpoint, may leave that version until one that is later than the copy expires.
