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

**Its limits.** Earlier stripes are found only as far back as servers keep history, which is to the checkpoint before the last. [None is made](bug-200-giving-up-late-destroyed-sound-stripes.md) while a stripe or volume is lost.
A document that the lost commit only described or moved beside other writes comes back as an earlier version. One that it deleted cannot be restored if that commit's volume is lost too.

**Tried again.** A review made within the project, apart from the code, broke it by running: `give-up` destroyed what could be read ([200](bug-200-giving-up-late-destroyed-sound-stripes.md),
[201](bug-201-an-unreadable-file-counted-as-lost.md)), and its mark let a forged log pass ([203](bug-203-a-rewritten-log-passed-for-a-longer-one.md)). Reading found [204](bug-204-older-where-nothing-is-kept.md). Two slices work.
By reading, nothing purged comes back.

**Four things that were left** have since been fixed. Each test was seen to fail without its fix.

| What happened | The fix | Its test |
| --- | --- | --- |
| A lost PDF's text stayed, and went with no version kept when that PDF's name was next written or deleted | It goes with its PDF, is named and logged, and is kept so that it can be restored without the PDF. A purge of the PDF still takes that version | `the_text_of_a_lost_pdf_goes_with_it_and_can_be_restored_by_itself` |
| A volume that was coded wrongly could not be given up. It has no digest, so a few wrong pieces could also pass for other items | Every read checks that its pieces are a codeword. `--read-all` finds it, and codes it anew if a choice of pieces agrees with 32 of them | `a_volume_with_a_few_wrong_pieces_is_not_believed_and_is_coded_anew`, `a_volume_of_noise_can_be_given_up` |
| Lost stripes that long documents chained over 4,096 slots made a manifest that no server takes | A commit follows a chain for 1,024 slots. Parts beyond that leave the catalog, and their stripes wait for the next commit | `lost_stripes_are_given_up_though_long_documents_chain_more_of_them_than_a_commit_can_name` |
| Beside a lost volume, each restart added to the pieces that servers keep: 130, 292 and then 492 on one disk | A start learns when a piece was written from the manifests since the checkpoint, and [no later one is made](bug-200-giving-up-late-destroyed-sound-stripes.md) | `restarts_beside_a_lost_volume_do_not_pile_up_leftovers` |

Two more tests came afterwards: `a_long_document_is_saved_though_its_stripes_are_given_up_in_different_commits`, and `the_text_of_a_lost_pdf_is_named_and_can_be_restored` for the command.

**What those cost.** Reading a volume takes about as much more work as coding it. Where no versions are kept, only an export saves a lost PDF's text. Should a waiting stripe come back between two commits
of `give-up`, the parts that left [are now erased from it](bug-320-parts-left-in-a-stripe-that-came-back.md). Pieces of a commit that lost just before a restart wait until the volume is given up, since nothing says how old they are.
