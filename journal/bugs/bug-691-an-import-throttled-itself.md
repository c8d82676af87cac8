# Bugs 691 to 693: an import throttled itself, and its last settling could fail or be left out

**Fixed.** A tester found 691 and 692, in a review made within the project, apart from the code. The developers found 693 as they wrote a test for [bug 640](bug-640-lost-writes-were-settled.md).

**691.** For a writer of rate 1, `put` of 2,000 and of 1,500 small files had 16 and 17 refused as over the rate, on real processes. Its 48 writes compete for 100 calls a second, and an unlucky one lost every try for 4 s.
`put` now sends such a file again if another was stored meanwhile, so it still ends when none is. A write in doubt is not sent again. Both imports are now whole, and take no longer. The page sends 4 files at a time, and is unchanged.
`restore --writer` had the same fault, for 4 of 1,500 names at rate 1. Those now wait for its next round, and all were put back. `a_restore_that_is_over_the_rate_…` tests only the rule, since the fault shows by chance.

**692.** `Settle` was tried again only after silence. If the last writes had used up the rate, or the librarian was busy, a whole import ended in doubt. Both readers now try again after those refusals too, within the same 12 s.

**693.** `put` took a receipt with the same number as the last for one of the same commit. But a library that has gone back to a backup uses its numbers again.
If that was the import's last commit, it was not settled, and `put` could exit with 0 though earlier files were lost. Now every receipt that comes after a settling brings another. We saw this in a unit test, and not on real processes.

**Tests.** `a_file_that_is_over_the_rate_is_sent_again_…`, `receipts::settling_waits_for_a_writers_rate_…`, "writes are settled although the writer is over its rate…" and `a_receipt_after_a_settling_…`. Each failed without its fix.

**Cost.** A librarian that only says that it is busy, or that the writer is over its rate, holds a settling for 12 s, as a silent one does. A late receipt can bring one more settling. No message changes.
