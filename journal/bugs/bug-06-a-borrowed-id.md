# Bug 06: a put was acknowledged and never stored, because another writer used its id

**Fixed.** A manifest lists a write under the hash of its id.

**How it showed.** A hostile server failed one try at a commit, and passed the staged id to a writer, who deleted a missing name under it. The victim's retry got that receipt.

**The cause.** A write was known by its id alone, and every server saw the ids of commits that were only staged.

**The fix.** The librarian hashes the id as it queues the write (`WriteId::listed`). What a server sees can no longer be sent.

**The test** is the first case, `a_write_is_not_acknowledged_because_another_writer_used_its_id`. The review saw it fail before the fix, and it passes now.

**The cost** is one hash for each write. A librarian still sees the id, so its thief and a writer together can do this, as the thief alone could do worse.

**Tried again.** A review made within the project, apart from the code, read who sees an id before it is hashed, in both writers and the indexer, and ran the test. The fix held.
