# Bug 562: `put` was left in doubt when librarians restarted in turn

**Fixed,** in both readers. Found by the tester who checks the promises, in a review made within the project, apart from the code, with seed 839847 and then on its own.

**How it showed.** Two librarians were restarted one after the other, so that one was ready at every moment. 4 of 102 runs of `put` ended in "it is stored, but may not be visible yet". Nothing was lost.

**The cause.** The command writes provisionally and then has its writes settled. Settling gave each librarian one try, and each could be away just then. A write in doubt goes round for 12 s.

**The fix.** While librarians are silent, settling goes round too, within the 12 s that it already had. Any other refusal still ends it, and so does one librarian's word that too few servers are up.

**Tests.** `writes_are_settled_although_each_librarian_is_away_when_it_is_first_asked`, and its like in [`writing.test.ts`](../../web/reader/test/writing.test.ts). The latter failed without the fix. In the first case 84 of 84 runs of `put` then succeeded.

**Cost.** With every librarian gone, settling ends after 12 s, where it ended at once.

**Tried again.** Another tester, in a review made within the project, apart from the code, found that in TypeScript a second call waited out the first and then took its own 12 s. Those now count from when it was called, and it gets at least one round. `writing.test.ts` has a test for that.

**And again,** in TypeScript, as another tester showed. A `settle` that joined a waiting one got only the rest of that one's 12 s, which this fix had brought in. And with three librarians paused in an outage, a second `settle` failed after 18 s,
where 17 are promised. With librarians that hold the call it was 24.

Now a call goes round until 12 s after the last who joined it, and each caller has a timer of its own, of 16.4 s. So one who has waited out another's whole call still has 4.4 s for a try.
Three tests in `lateness.test.ts` failed without that, on a simulated clock, and a fourth keeps that try. The cost is that a caller whom a later one joins may hear of its doubt after 16.4 s, and not 12.
