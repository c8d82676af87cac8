# Bug 1002: a file that was being saved was stored cut short, or as a mixture

**Fixed.** Found by a review of earlier leads, made within the project. While another program saved a file of 100 MB, `put`, `sync` and `import` stored 1 to 16 MB of it, or parts of two versions, and exited with 0.

**Cause.** A file was read once, and never looked at again.

**Fix.** Every file goes through `at_rest` in `crates/lanternfold/src/put/file.rs`: documents, an export's texts and lists of details. It waits until the file has lain still, reads it, and compares its inode, length and times.
After a change it waits 2 s and reads again, and the fourth change refuses the file by name. A file that was under 2 s old is looked at once more when the upload has settled, and fails by name if its saving went on.
A table for `import` is too long to read again, so it is looked at after each read, and a change ends the import before a record of that read is used.
Python, Node, Rust and the API take bytes and open no document's file.

**What failed.** The first fix measured a file's rest by its times, and stored an empty file. While the system empties a long file, that has its new length and its old times. So an empty file, or one that was seen to change, rests by our own clock.

**Tests.** Those of `put/file.rs`, and `put-stores-a-half-saved-file.py`.

**Cost.** A file that was written within the last 0.2 s waits for the rest of that, and 1 s more for each 50 MB, up to 4.

**What is left.** A saver that pauses through the whole upload looks like one that has finished. Linux can tell whether a file is open for writing, but office programs keep finished files open so. The case `1002-a-saver-…` is expected to fail.

So no rule can close it. A saver that writes half, closes the file and appends the rest later leaves, until then, the same bytes, times and locks as one that meant to write only that half, whose file must be stored.
