# Bug 1007: `give-up` erased documents that 30 disks held unchanged

**Fixed.** `export`, `salvage` and `give-up` search every catalog of the library's history that any disk has.

**Who found it.** A review of the operators' tools, made within the project. [Bug 3](bug-03-a-lost-stripe-stopped-everything.md) had named the limit.

**How it showed.** Thirty servers went back to copies, and ten were newer by 600 uploads or by one purge. Twenty unchanged rulings were called `lost`, and erased. One newer copy among 40 emptied an export.

**The cause.** Pieces and catalogs had different lives. An old piece stayed until 34 servers held its successor, but the manifests and checkpoint that said what was in it went as soon as a newer head
arrived. And the search went back only one checkpoint.

**The fix.**
- History stays on a disk for as long as pieces of its time wait there (`inventory/bygone.rs`). That follows from the files alone, so it outlasts restarts and changes no format.
- `GetCatalogs` asks each server what it has. Each claim is checked against the newest snapshot's Merkle tree. `give-up` refuses if as many servers do not say as could hold a stripe.
- A document is unchanged if its serial is. Volumes are matched across a gap by their versions, and the log's by their ages.
- A failure to look is now an error of the dry run, which used to print `lost`. After `--yes`, each fate is read from the new catalog.
- An export also takes versions from earlier volumes and rows. A deleted document whose kept version is lost is saved from its old stripe, as `older`.
- Giving up has an order: the log, stripes, wide rows, and versions last, since their list is the evidence for the rest.

**Purges in a gap.** The commits between a copy and the present may be unknown, and one may have purged a name. A replacement leaves a version on the list and a purge leaves none. So beyond a gap
a changed name's old bytes are used only if a later version is listed. A name that was purged, stored and replaced again, all within the gap, passes that test, which was [bug 1310](bug-1310-a-purged-version-returns-from-copies.md).

**What was not done.** `declare-loss` still goes on from the newest snapshot that it finds. To prefer an older, whole one would bring back what is known to have been deleted or purged.

**The tests.** `operators/lost_disks` compares seeded histories on real processes with a model. It caught the first version of this fix, which followed only the newest manifest that names a checkpoint.
The one just after a purge's checkpoint still names the old one, and has a gap behind it.

**The cost.** Old manifests and checkpoints stay about 10 s longer. Two new requests. Giving up downloads each older catalog once for each of its commits.
