# Bug 39: `recover-register` and `node join`, run as root, locked the node out

**Fixed.** The unit runs a node as a user of its own, and the guide has its operator run these as root. Both exited with 0. Writes then failed with "Permission denied", or the
node died at its next restart.

**Cause.** Each replaces a file by a new one of mode 0600, which was root's.

**Fix.** What root writes into a node's folder is given to that folder's owner before it gets its name: the rosters, the register, a server's files, and a new `data` folder.
Other files are not, since `get -o` or `tenant issue -o` into another user's folder must not hand that user a document or a key.

**Test.** `what_root_writes_into_a_nodes_folder_is_its_owners`, which needs root. It was not run without the fix. In the first case the write and the restart now succeed.

**Cost.** None.

**Tried again.** A review made within the project, apart from the code, reran the first case, and read what else those two commands write. That held.
