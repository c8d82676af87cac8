# Bug 1843: a librarian took a checkpoint for the snapshot after it

**Fixed.** Found by a review of the storage, made within the project. A librarian started with an earlier roster, and could open the checkpoint but not the manifest after it. When it had the keys, it still took no write until it was restarted.

**Cause.** It noted that manifest as its own before applying it, and kept it when that failed. Its catalog was then one commit short for good.

**Fix.** If the first manifest fails, it drops the checkpoint too.

**Test.** `a_librarian_goes_on_once_it_has_the_keys_of_the_first_manifest_after_its_checkpoint`. **Cost.** It fetches the checkpoint again at each try, as it does when that itself does not open.
