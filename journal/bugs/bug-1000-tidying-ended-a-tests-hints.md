# Bug 1000: a test of hints failed two times in five

**Fixed.** Found by a whole run of the tests, made within the project. "What has been located opens without a look-up, also after it has moved" failed 19 of 48 runs: both hinted reads made a look-up.

**Cause.** The test was wrong, and the product did what [its guide](../../docs/look-ups.md) says. The test's library had 100 documents of mixed sizes. Growing one to a whole slot began a new stripe, and at its next tick, up to a second later, the librarian tidied.
In a run by hand the servers' files showed it: 0.7 s after the put came a commit with 31 moves. One with over 24 ends every hint. The reads raced that tick.

**Fix.** The tests of hints have a library of their own, `web/reader/test/hints.test.ts`, with fewer than 24 names. No commit there can end the hints, whenever it comes. The assertions stay, and two were added: that the document has really moved, which the old test never
checked, and that after a large commit every hint takes a look-up.

**Not taken.**

| Way | Why not |
| --- | --- |
| List every move of a tidying commit | Emptying a stripe of short documents moves a thousand names. At 13 bytes each, that goes to all 60,000 devices |
| Tidy 24 names at a time | A step must gain something, or tidying need not end. A stripe gains only once it is empty |
| Let the test allow a look-up, or wait for the tidying | The first is looser. The second cannot work, since the put that is tested causes the tidying |

**Cost.** One more library in the tests.
