# Bug 1023: a client lost its state folder when the program changed its directory

**Fixed.** Found by a review of the clients, made within the project. A Python program gave a relative `state` and called `os.chdir`. What it then saw was noted in a second folder.
At its next start it took a library that had gone back, and read an older version without an error.

**The cause.** The store kept the path as it was given.

**The fix.** `FileStore::open` makes it absolute, for Rust and Python alike. Node's store did so already, but in its worker, a moment after `openReader` was called. It costs nothing.

**The test** is `test_the_state_stays_in_its_folder_when_the_program_changes_its_directory`, in `python/tests/test_client.py`.
