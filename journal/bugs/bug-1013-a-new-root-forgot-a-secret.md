# Bug 1013: `replace-root` lost an acknowledged upload

**Fixed.** Found by a review of the keys, made within the project. While the command waited for its passphrase, or after it was killed, the old key published a roster with a new secret.
What was uploaded under that never opened again.

**The cause.** The command collected later secrets once, before the prompt, and publishing ignored all rosters of the old key.

**The fix.** The passphrase comes first. That alone leaves the gap open after a kill, so the command collects the servers' kept rosters again once a write quorum has shut the old key out.
If it finds a new one, a further roster puts that one's eras before the new key's own, and only then comes the endorsement. `tenant publish` has no recovery keys, so it refuses and asks for `replace-root`.
The command itself never refuses for this, or a thief could keep the tenant out by publishing on. A librarian that gets a late secret opens its catalog anew. No collection can be made in between.

**The cost** is one more round of calls in each change of key, and one of the 32 root keys if it must be repeated.

**The tests** are `new-root-forgets-the-last-secret.py`, `interrupted-replace-root-loses-an-upload.py`, `twins::story`, and `a_secret_that_comes_to_light_after_the_next_root_keys_first_is_put_before_that`.
