# Bug 1018: `give-up` promised the older version of a long document, and destroyed it

**Fixed.**

**Who found it.** A review of the operators' tools, made within the project.

**How it showed.** A long document was replaced, and 17 disks went back. `give-up` printed `older` and the log said `restorable`, but `restore` found nothing.

**The cause.** A kept wide row names one entry of the log, and goes when that entry's version does. Giving up kept the stub under a new entry, and dropped the old one with its volume.
The same befell an earlier entry that shared the row, after a restore.

**The fix.** The row is tied to the new entry, and is coded anew if the catalog no longer has it. A row whose entry is given up passes to the name's last earlier version.
The other way round, a version whose row is given up is taken off the list.

**The tests.** `operators/lost_disks`, which also requires that as many versions can be read as the log calls restorable.

**The cost.** The earlier version may have other bytes, and the row then stays in vain until that expires. A volume that loses a stub counts its time afresh.
