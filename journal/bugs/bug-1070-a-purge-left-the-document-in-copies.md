# Bug 1070: a purge succeeded, and the document was whole in the copies that the guides had operators make

**Fixed** for every copy that a server can know of. Found by reviews of a tenant's work and of the known issues, made within the project. `salvage` read the document from `data.before`, and the earlier program from `before-migration`.

**Cause.** A server answered for its own folder alone.

**Fix.** It looks for copies, and treats each by what it was made for.

| Copy | After a purge | Why |
| --- | --- | --- |
| `data.before` | It loses the files that the server has erased | A server that goes back fetches the newest snapshot anyway, and would erase just those |
| Its folder of `shards` | It is emptied | No server is founded once the library has moved on |
| `data.old`, any other `data.*`, and a `data.before` from before a declared loss | It is named, and the purge exits with 4 | It may be all that is left of something |
| `before-migration` | Likewise, unless the log shows that the name came later | Nothing can write that format, and without a stripe or its catalog the old library serves no document |

Nothing is cleared until a write quorum says that it holds everything. Clearing all the time would be simpler, but would take from a copy what `salvage` needs though nobody had purged.

**Tests.** The three cases `1070-…`, of which one takes every server back to its cleared copy and reads all other documents, and those of `server/src/copies.rs`.

**Cost.** A cleared copy has no catalog, so `salvage` cannot read it by itself. A server that has passed over commits cannot tell whether one was a purge, and clears too. From then on it lists the copy once a second while writes go on.

**Limits.** No node sees the tenant's own `shards` and `copies`, an export, or a copy that was moved elsewhere. The guide lists those.
