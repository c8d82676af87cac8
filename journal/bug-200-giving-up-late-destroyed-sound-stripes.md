# Bug 200: `give-up` destroyed documents that were sound on every disk, if writes had gone on

**Partly fixed.** While a stripe is lost no checkpoint is made, so its earlier versions are found however late the admin comes. Those of a lost volume of the archive may still not be.

**The cause.** Servers keep the stripe that a lost one replaced, but only history leads to it, and that goes after two checkpoints. In a small library 256 writes are enough.
`give-up` then called untouched documents `lost`, and its commit let the servers remove them. Its own commits count as writes too.

**The fix.** A librarian begins a checkpoint only once 34 servers of every cell have said that they are not catching up. With a stripe lost, 17 are.
Having those servers refuse `Compact` also worked, but the others then wrote a checkpoint to disk at every try, and nothing removed those.

**The test** is `an_earlier_stripe_is_found_however_much_is_written_before_giving_up`, with one slice and with two. It was seen to fail without the fix.

**The cost.** A round of calls before each checkpoint. While more than 6 of a cell are down or rebuilding, as when a new cell fills, the log of manifests grows, and new devices download more.

**What is open.** A lost volume stops no reader, so it may be left for weeks, and without checkpoints every server and new device would carry all manifests of that time.
So after two checkpoints the volumes that it took in are given up with it: earlier versions and pages of the log, never a current document.
That takes a loss of 11 or more disks within seconds of the write. `known_bug_200_an_earlier_volume_is_found_however_much_is_written_before_giving_up` shows it.
