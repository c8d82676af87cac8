# Bug 740: a running room passed over the device's head if its roster had come in a profile

**Fixed.** Found by a tester on real processes, in a review made within the project, apart from the code. The last fix of [bug 622](bug-622-a-search-lacked-what-the-device-had-seen.md) had left this out.

**How it showed.** After `replace-root`, a librarian was replaced while `open` ran, and the person took the new roster with `profile update` or a new profile. `v1/search` went on listing a document that `rm` had deleted.
After a restore, the page and `v1/document` returned a replaced version, and the room removed the device's head, so that `get` did too.

**Cause.** The room asks the stored roster whether a head is void. But only rosters that came from the network were stored, so the new librarian's head was there without the roster that lists it.

**Fix.** A client stores the roster that it starts with, unless that or a successor is there. The TypeScript reader always did.

**Test.** `a_running_reader_keeps_the_head_of_a_librarian_that_only_another_programs_profile_lists` failed without the fix. The tester's four cases now list the newest snapshot, or refuse after the restore.

**Cost.** One synced write at a device's first start, and at the first with a newer profile. If that write fails, as on a full disk, the command stops and says so. No format changes.
