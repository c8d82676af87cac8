# Bug 2070: a purge of another name erased a given-up document's last copy

**Fixed,** but for give-ups of `28db192e`. Found by a review of the fix of [bug 2039](bug-2039-giving-up-wiped-the-last-copy.md), made within the project. A document was given up while the servers' `data.before` still had it. After a purge of something else, `salvage` no longer found it there.

**Cause.** A server cannot tell which old stripe held a purged document, so [a purge clears](bug-1070-a-purge-left-the-document-in-copies.md) all that its copies have and the library no longer does. Nor could it tell a give-up from a deletion.

**Fix.** The commit of a give-up lists a second id after its write's, which is derived from it. A server that sees that notes the snapshot in its file `given-up-at`, since a purge drops the history.
It then treats an older `data.before`, and its `shards`, as it does a copy from before a declared loss: it leaves them whole, and a purge names them and exits with 4.

A server that was down for the give-up jumps over that commit. But before it clears a copy it asks a write quorum what they hold, and each now also says when something was last given up. It takes the word of more than can lie.

| Considered | Why not |
| --- | --- |
| A new field in the manifest, or a new message | Earlier releases could not read the one, and a paused server would miss the other |
| Servers notice that a piece which they could not rebuild is dropped | Those that still have their piece notice nothing |
| A mark within the copy | An earlier release's `node discard` would leave it, and the upgrade's steps would stop there |

**Tests.** The case 2070, which also restarts the servers, and purges with newer copies. With `down`, one server misses the give-up. Those of `server/src/copies.rs` and `inventory.rs`.

**Cost.** After a give-up, every purge exits with 4 until those copies are deleted, even if the name came later than `data.before`. Librarians of this release and an earlier one do not countersign each other's give-up.

**What is left.** A give-up that an earlier release made has no mark, and spares nothing. A copy that an earlier purge has cleared is not spared. It has no catalog, so `salvage` cannot read it anyway.
