# Bug 761: at `settling_ms = 0`, a listing showed a write that a later read did not have

**Closed:** [a device lists only at a certified head](../decisions/certified-heads.md), and [there are no slices](../decisions/one-server-for-each-share.md).

**Partly fixed,** in both readers. Found by a tester, in a review made within the project, apart from the code, on real processes.

**How it showed.** One cell, and no node failed. The librarian was near one server and 250 ms from the others. One device's `ls` showed a new name, and another's `get`, begun afterwards, found no such document, for about 5 writes of 15.
The write was not yet acknowledged, so the four promises held. But the tenant's guide says that at 0 no two readers differ.

**The cause.** A refresh took a pin's newest head, which one server alone may have. A retrieval makes the servers that answer it store its head, and a refresh does not.

**The fix.** At `settling_ms = 0` a refresh pins until 20 of a pin's 21 servers have its head or a later one. No pin of 21 among 40 can miss those. It waits for at most 1.5 s, and half of the time that it has left.

**Tests.** `a_read_has_what_another_device_has_listed_where_writes_do_not_settle`, and the last of [`unspread-head.test.ts`](../../web/reader/test/unspread-head.test.ts). Both failed without the fix. In the first case readers then differed over none of 15 writes.

**Cost.** Only at `settling_ms = 0`: more pins while a head spreads. While two or more servers answer pins but cannot take the newest head, as with full disks, each refresh can take 1.5 s longer.

**What is open.** If the head has not spread in that time, as may be when its librarian dies while publishing it, or if one of those pins fails, the listing is shown as before. Servers that lie about their heads can also make two readers differ.
`known_bug_761_a_read_has_what_was_listed_however_slowly_its_head_spreads` shows the first, and is expected to fail.

A tester of the fix showed that it does nothing between slices, since a pin asks one cell: readers differed over 7 of 30 writes when one slice was 250 ms from the librarian.
`known_bug_761_…_by_the_cell_of_another_slice` shows that. A refresh would have to pin a cell of every slice, and a relay does not let it choose. That has not been tried.

We rejected two ways to close it, on reading the code. To refuse such a listing would let two lagging servers stop all listings, since a pin cannot tell them from the last to get a head.
To hand the head over with `OfferHead` fails just when it is needed: a librarian that is still publishing names the earlier snapshot as committed, and that [holds the offer back](bug-572-a-head-that-never-spread.md).
