# Bug 1315: a pilot with four empty disks and one server down does not rebuild

**Open.** Found by a check of the storage's fixes, made within the project. It is the rest of [bug 1030](bug-1030-a-pilot-never-rebuilt-five-disks.md).

**How it shows.** Five sound disks are up, but reads are refused, and the empty servers say that they need 6. All recovers if the fifth comes back, even empty.

**The cause.** `is_hopeless` in `gather/heads.rs` counts empty servers, and not silent ones.

**A fix** must allow for a silent server that has a newer head. None has been tried.

**The test.** `1315-pilot-with-four-empty-disks-and-one-down-is-stuck.py`.
