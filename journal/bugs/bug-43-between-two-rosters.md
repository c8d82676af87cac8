# Bug 43: reads failed verification between the two rosters of `replace-root --stolen`

**Fixed.** The first roster disowned every head that was made under a thief's roster, and the servers had no other until the second endorsed one.

Most of it had been mended already: under the first roster, a head of the era before still counts. That was not enough if the command was interrupted and then repeated, which makes
another key, so that the head is two eras old. Both readers now accept a head of any era from the last endorsement's on, until the next endorsement.

**Test.** `reads_go_on_however_long_a_new_root_key_waits_for_its_second_roster`, in `testing/simulation/src/roots.rs`, begins with the first case. Without this change it fails at the second key.
`web/reader/test/roots.test.ts` has the same rule, and fails without it.

**Cost.** None. In that time the old key can already sign a head that names an earlier roster.

**A librarian of the thief's.** If one had signed the newest head, reads still failed until the second roster, since the first did not list its key. Now `replace-root` lists it there, as revoked, exactly as `tenant revoke` would:
it can call nobody and publish nothing, readers accept its head, and the second roster takes it off. Only a key that both an undone roster lists and a server's head bears is taken, so a hostile server cannot bring one in,
and a thief cannot have somebody else's key revoked. No format or reader changed. `reads_go_on_after_a_librarian_that_a_thief_appointed_…` was expected to fail and now passes,
and `what_a_thief_of_the_root_key_signed_…` checks the command's two rosters on real processes.

The cost is that such a key can vouch for a head for as long as the old root key can, and that an honest librarian which the backup lacks may need new keys. A thief who is still at work can
appoint another while the command runs, and so stop reads until the second roster, as it could have stopped them before.

**Tried again.** A review made within the project, apart from the code, reran the first case. By reading, it found that a head which a root key itself had signed, as the genesis is and a thief's may be, still failed at the
second key. Both readers now accept those keys for the same eras. `what_a_root_key_signed_stands_until_the_next_endorsement_however_many_keys_come_first`,
in `crates/protocol/tests/roots.rs`, and its twin in `web/reader/test/roots.test.ts` show it.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. 715 of 715 reads succeeded over 3 replacements, 2 of them interrupted.
