# Bug 1743: a purge passed over `shards` that the servers could not see

**Fixed.** Found by a test of the operator's tools, made within the project. It is a relative of [bug 1070](bug-1070-a-purge-left-the-document-in-copies.md). The founding `shards` lay in root's home, as the guide has them. `purge` exited with 0, and `salvage` got the document from there.

**Cause.** The server took "permission denied" for a folder that was gone.

**Fix.** Only a path that is not found counts as gone. Otherwise `purge` names the folder and exits with 4.

**Test.** The case 1743. It was not tried under systemd.

**Cost.** Such a server cannot see that the folder has been deleted either, so its operator must also delete its `founded-from`. The command says so.
