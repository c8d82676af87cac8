# Bug 1307: an export into a folder that existed was readable by every user of the machine

**Fixed.** Found by a review of the operator's tools, made within the project, on real processes. After `mkdir backup`, any user could read the collections and the deleted documents in it.

**Cause.** Only the top folder was private, and only if the export made it.

**Fix.** Every folder and file that it makes is its owner's alone.

**Test.** `a_restore_keeps_the_revocations_and_the_time_for_versions_and_takes_no_changed_list`.

**Cost.** A backup program that runs as another user must be given access.
