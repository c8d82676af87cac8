# Bug 43: reads failed verification between the two rosters of `replace-root --stolen`

**Fixed.** The first roster disowned every head that was made under a thief's roster, and the servers had no other until the second endorsed one.

Most of it had been mended already: under the first roster, a head of the era before still counts. That was not enough if the command was interrupted and then repeated, which makes
another key, so that the head is two eras old. Both readers now accept a head of any era from the last endorsement's on, until the next endorsement.

**Test.** `reads_go_on_however_long_a_new_root_key_waits_for_its_second_roster`, in `testing/simulation/src/roots.rs`, begins with the first case. Without this change it fails at the second key.
`web/reader/test/roots.test.ts` has the same rule, and fails without it.

**Cost.** None. In that time the old key can already sign a head that names an earlier roster.

**Limit.** If the newest head was signed by a librarian that the thief appointed, reads still fail until the second roster. To accept it would be to accept any key's word.
