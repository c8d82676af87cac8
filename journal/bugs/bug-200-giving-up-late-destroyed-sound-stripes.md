# Bug 200: `give-up` destroyed documents that were sound on every disk, if writes had gone on

**Fixed.** While a stripe or a volume of the archive is lost no checkpoint is made, so its earlier versions are found however late the admin comes.

**The cause.** Servers keep the stripe that a lost one replaced, but only history leads to it, and that goes after two checkpoints. In a small library 256 writes are enough.
`give-up` then called untouched documents `lost`, and its commit let the servers remove them. Its own commits count as writes too.

**The fix.** A librarian begins a checkpoint only once 34 servers of every cell have said that they are neither catching up nor late with a volume. After a loss, 17 are one or the other.
Having those servers refuse `Compact` also worked, but the others then wrote a checkpoint to disk at every try, and nothing removed those.

**The tests** are `an_earlier_stripe_is_found_however_much_is_written_before_giving_up`, with one slice and with two, and
`an_earlier_volume_is_found_however_much_is_written_before_giving_up`. Both were seen to fail without the fix.

**The cost.** A round of calls before each checkpoint. While more than 6 of a cell are down or rebuilding, as when a new cell fills, the log of manifests grows, and new devices download more.
A lost volume stops no reader, so it may be left for weeks, and all that time the log grows, by a manifest for each commit. `doctor` warns, and 17 servers fail `/ready`, until it is given up.

**What else was weighed.** Volumes were first left out because of that cost, and lost versions and pages of the log that were on every disk. Each volume could list those that it took in, but when two in a row
are lost the list must reach further back, and nothing in a manifest says when it may be cut. Servers could list their leftovers, but without history those cannot be told from a commit that was never made.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. It found bug 470.
