# Bug 1844: a full disk drew the whole checkpoint at every scrub

**Fixed.** Found by a review of the storage, made within the project. It is a relative of [bug 1167](bug-1167-a-full-disk-drew-traffic-for-ever.md), at no more than the scrub's 1 MB a second.

**Cause.** The scrub fetched each missing blob, did not notice that writing it failed, and went on to the next.

**Fix.** It stops at the first that the disk does not take. So one blob, of at most 1 MiB, is still fetched for each pass of the scrub, which is how the server finds out that there is room.

**Test.** `a_full_disk_draws_no_checkpoint_again_and_again_and_gets_it_once_it_has_room`. **Cost.** None.

**A suspicion of the same review that was wrong.** `encode_cell` cannot loop. Its room shrinks at each try, and with no more room than a heading a list is empty. The loop within shortens its list at each try, and an empty one takes 15 bytes
after its term, of the 18 that are left for it. `a_cell_is_encoded_however_many_lists_share_it_and_however_small_its_pages_are` tries pages of 0 to 119 bytes.
