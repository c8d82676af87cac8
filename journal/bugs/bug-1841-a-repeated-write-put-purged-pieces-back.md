# Bug 1841: a write that came again put purged pieces back

**Fixed.** Found by a review of the storage, made within the project. A long document was committed, and its writer did not hear of that. It was purged and erased. The write's next try then had all its chunks sent again, and the servers kept them for ten minutes.

**Cause.** The librarian saw to the chunks before it looked for the write's receipt. And pieces that it mended went to the servers under no name, so that no purge ended their lease.

**Fix.** Before it mends a chunk or asks for one, it looks for the receipt. Servers take a mended piece for any name's, and let it go 8 s after it came if any purge follows.

**Tests.** `a_write_that_comes_again_after_a_purge_puts_no_piece_back` and `a_mended_piece_that_came_after_its_commit_does_not_outlast_a_purge`.

**What is left.** A chunk that a paused librarian passes on after the purge cannot be told from one of a new upload, and stays for ten minutes. Its key was only in the stub, which is erased. This was only read in the code.

**Cost.** An upload that needs mending waits for the commit that is under way.
