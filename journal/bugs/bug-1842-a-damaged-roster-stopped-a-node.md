# Bug 1842: a damaged `roster` file stopped a node

**Fixed.** Found by a review of the storage, made within the project. The node did not start until its operator ran `node join`, although `roster.given` was whole and its peers had the newest. A test on real processes found the same, as bug 1701.

**Cause.** It was the one file of a node that did not count as missing when it was damaged.

**Fix.** The node asks the servers of its given roster, and of any later one that they show it, until a pin quorum has nothing newer. It stores that roster, and only then starts. With fewer it exits, and says why.

**Rejected.** Starting with the given roster. If the same trouble had struck every node, all who were revoked since would be let in again.

**Test.** The case 1842. **Cost.** None while the file is whole.
