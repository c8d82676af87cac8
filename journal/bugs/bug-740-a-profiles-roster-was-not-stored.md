# Bug 740: a running room passed over the device's head if its roster had come in a profile

**Closed** by [provable history](../decisions/provable-history.md): no roster makes a device let a head go, but by an epoch, so a profile's roster is no longer stored. What follows is from before.

**Partly fixed.** Found by a tester on real processes, in a review made within the project, apart from the code. The last fix of [bug 622](bug-622-a-search-lacked-what-the-device-had-seen.md) had left this out.

**How it showed.** After `replace-root`, a librarian was replaced while `open` ran, and the person took the new roster with `profile update` or a new profile. `v1/search` went on listing a document that `rm` had deleted.
After a restore, the page and `v1/document` returned a replaced version, and the room removed the device's head, so that `get` did too.

**Cause.** The room asks the stored roster whether a head is void. But only rosters that came from the network were stored, so the new librarian's head was there without the roster that lists it.

**Fix.** A client stores the roster that it starts with once a head has verified under it, and before that head, unless a successor is there. The TypeScript reader stores it at its start.

**What failed.** The first fix stored it at the start, over anything but a successor. A tester of that showed two new faults. One refused command with a profile of another chain of root keys replaced the tenant's roster.
And on a full disk commands no longer started, while `put` went on without its state folder, so that a rollback of its write went unnoticed.
The second stored it only over a roster that it succeeds. Another tester showed that the bug was then back on a device that had stored a root key which a restore had lost.

**Test.** `a_running_reader_keeps_the_head_of_a_librarian_that_only_another_programs_profile_lists` failed without the fix. `a_profile_of_another_chain_…` and `a_device_that_cannot_store_its_roster_…` fail with the first fix, and the former with the second too. The tester's four cases now list the newest snapshot, or refuse after the restore.

**Cost.** One synced write with a device's first head, and with the first under a newer profile. If that write fails, no new head is stored either, and the read says so. A profile of another chain whose own nodes answer replaces the stored roster, as a roster from those nodes always did. No format changes.

**What is left.** A tester of the third fix showed, on 4 devices of 4, that it brought a fault back. A profile with a root key that a restore had lost replaces the tenant's stored roster, since both list the same librarian.
Once that librarian is replaced, other profiles on the state folder are refused until `profile update`. No wrong answer was seen, and we kept the fix because the second gave one.
No test shows this. `a_profile_of_another_chain_…` even requires the replacement, so the tester found it less strict than it had been with the second fix.
The likely fix is to replace another chain's roster only for a head that it takes for void. A draft of that passed the client's tests, and was not tested further.
