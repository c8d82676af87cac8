# Bug 631: a server went on writing when its data folder was swapped under it

**Fixed.** Found by a tester of the core, in a review made within the project, apart from the code, on real processes.
With another disk mounted at its folder, a server acknowledged commits whose files' names were never synced, and said that it was ready. This was shown by its system calls, not by a power cut.

**Cause.** Files went by the folder's path, and the sync of their names by the handle that was opened at the start.

**Fix.** Before it writes or removes anything, a server checks that the path still leads to that handle's folder. Otherwise it is `blocked`, until the folder is back or it is restarted.

**Test.** `nothing_is_written_into_a_folder_that_has_taken_the_place_of_ours`, in `crates/disk`, fails without the fix.

**Cost.** Two more system calls for each write.
