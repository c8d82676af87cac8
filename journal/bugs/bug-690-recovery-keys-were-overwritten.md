# Bug 690: a repeated recipe put worthless recovery keys in the place of the valid ones

**Fixed.** Found by a tester, in a review made within the project, apart from the code.

**How it showed.** On real processes we killed `tenant replace-root --new-recovery` just after it had written the new keys, and pasted [the guide's three lines](../../docs/disasters.md#if-a-recovery-key-is-lost-or-stolen) again.
The command refused, as its folder was not empty, and the last line moved that folder's keys over the old ones. No roster named them. The folder could sign nothing, and its root key could never be replaced.

**Cause.** The new keys must be on disk before any roster names them, and until then they looked like valid ones. The guide's `mv` overwrote, though its text said to destroy the old keys later. The tests of slips stop at the first refusal.

**Fix.** A new key's name ends in `.pending` until the folder has filed the roster that names it. A repeated command gives such keys their names if they are valid, and otherwise says to keep the old ones.
It deletes none, since another copy of the folder may name them. The guide's `mv` keeps the old keys, and the text says when to destroy them.

**Test.** `replacing_the_recovery_keys_can_be_interrupted_and_repeated` failed without the fix. With it the safes' keys also worked after real kills, just before the roster was filed and just after.

**A fault of the fix.** Another tester killed the command just after it had filed its roster, and finished with `tenant publish`. The only valid keys stayed `.pending`, which the guide called worthless.
`publish` now names valid keys in the usual folder too, and warns of others. The guide says to delete neither set. The same test has both cases, and was seen to fail without this.

**Cost.** The old keys must be destroyed by hand.
