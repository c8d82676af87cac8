# Bug 18: a citation opened a case between other parties

**Fixed.** A citation that the library does not list opens a case at once only if [all that is known agrees](../../web/room/src/same-case.ts). Otherwise the page lists the candidates.

**The cause.** The page took the only result of that year from a search for the parties' words, wherever they stood. "United States v. Williams, 558 F. 3d 166" opened *Philip Morris USA Inc. v. Williams*.

**The fix.** Each party must be the same words on its own side of the "v.", apart from abbreviations and endings such as "Inc.". The reporter must fit the court, and the case must have no other page in that reporter.
Rust opens nothing by a citation. Its indexer, which infers citations, already compares each side and the court.

**Tests.** A table in [`reading.test.ts`](../../web/room/test/reading.test.ts), and [`showing.test.js`](../../testing/browser/showing.test.js), seen to fail without the fix. The first case passes.

**Cost.** A citation that shortens a party by whole words takes one more click. Two cases between the same parties in one year and kind of court cannot be told apart, so "Citation not confirmed" stays.

**Tried again.** A review made within the project, apart from the code, read the comparison. It takes any word with an apostrophe for an abbreviation, such as O'Hara for O'Halloran, but only among cases that the search has matched exactly. It found no wrong opening.
