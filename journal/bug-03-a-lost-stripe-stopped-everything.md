# Bug 03: one lost stripe made every other document unreadable for good

**Fixed.** An admin's `lanternfold give-up` names the documents of lost stripes, and with `--yes` the library goes on without them. Until then retrievals are still refused.

**How it showed.** Six servers missed an upload and 11 other disks were lost. No retrieval worked again, and `rm` of the upload was refused.

**The cause.** A query covers every stripe, so a server that lacks a piece answers nothing. Removing a name rewrites its stripe, which must first be read.
Letting servers answer around a gap was not tried: whoever failed and asked again would have shown which stripe they wanted.

**The fix.**
- Servers say what they lack (`GetLacking`), which only tells where to look. A stripe or volume is lost if 17 shares answer `GetPiece` with `Missing` at every replica and
  every librarian. Silence, or any other reply, counts as holding a piece. The librarian asks again for itself.
- It is one ordinary commit, or several if much is lost. That lets servers remove the earlier stripes, so the librarian first reads those. A document that no write has named since
  keeps its seat. Of any other, the earlier version goes into the archive. Volumes are saved alike, and what the librarian has in its cache is simply coded anew.
- A lost page breaks the log's chain of hashes. A mark lets it go on, and `log` always says how many entries are missing and which cannot be verified.
- Repair takes pieces that it has not yet failed on first, so that many lost ones cannot starve the rest. That has no test of its own.

**The tests** are in the simulation's `losses.rs`, from `a_lost_stripe_costs_its_own_documents_and_no_others` on, and in `commands/losses.rs`. They cannot be built without the fix;
the first checks that retrievals are refused before it gives up. The first case passes, but only through bug 20, since it knows no `give-up`.

**The cost.** A request, a change and the mark are part of version 3. Other writes wait while a librarian gives up. A stolen librarian can now cut the log and leave it readable,
though not unseen: `log` warns, and `--continues` fails.

**Its limits.** Earlier stripes are found only as far back as servers keep history, which is to the checkpoint before the last. [None is made](bug-200-giving-up-late-destroyed-sound-stripes.md) while a stripe is lost.
A document that the lost commit only described or moved beside other writes comes back as an earlier version. One that it deleted cannot be restored if that commit's volume is lost too.
Lost stripes that long documents chain together go in one commit, so a chain of over 4,096 slots is refused.

**Tried again.** A review made within the project, apart from the code, broke it by running: `give-up` destroyed what could be read ([200](bug-200-giving-up-late-destroyed-sound-stripes.md),
[201](bug-201-an-unreadable-file-counted-as-lost.md)), and its mark let a forged log pass ([203](bug-203-a-rewritten-log-passed-for-a-longer-one.md)). Reading found [204](bug-204-older-where-nothing-is-kept.md). Two slices work.
By reading, nothing purged comes back. The text of a long PDF that was given up stays, and goes with no earlier version kept when that PDF's name is next written, restored or deleted.
