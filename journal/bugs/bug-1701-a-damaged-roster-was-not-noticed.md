# Bug 1701: a damaged `roster` file went unnoticed until the next start

**Fixed** with [bug 1842](bug-1842-a-damaged-roster-stopped-a-node.md), which has the same cause. Found by a test of the core, made within the project. One sector was zeroed on 7 running servers, and none of them came back from an orderly restart.

**Cause.** The file is read only at a start, where its damage was fatal.

**Fix.** A node that finds it damaged gets the newest roster from its peers.

**Test.** The case 1842.
