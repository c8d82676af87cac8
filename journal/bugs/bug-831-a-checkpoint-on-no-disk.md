# Bug 831: nobody rebuilt a checkpoint that every server had lost

**Partly fixed,** as [bug 1031](bug-1031-a-checkpoint-on-no-disk.md). Servers used to build such a checkpoint again from the one before it. They [cannot merge sealed runs](../decisions/sealed-runs.md),
and the test was changed to leave one copy. A librarian now makes it again, if the one before is left.
