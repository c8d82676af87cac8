# Bug 1314: one upload gets old copies served, although a relay or a librarian ran on

**Open.** Found by a check of the storage's fixes, made within the project. It gets round the fix of [bug 1020](bug-1020-a-restarted-librarian-vouched-for-old-copies.md), and `28db192e` has it too.

**How it shows.** The disks and the register go back to a backup, and reads are rightly refused. A writer on a new device stores a document, and new readers then get the replaced versions. No loss was declared.

**The cause,** as read from the code. A librarian asks relays and colleagues what they have seen only in `reading_for_a_server`. It commits on the old register without asking, and the waiting servers take that commit.
The guard compares only numbers, so the fork passes once it is as long.

**A fix** would ask the same before a librarian's first commit, and compare hashes. None has been tried.

**The test.** `1314-one-upload-releases-old-copies.py`, also with `relay`.
