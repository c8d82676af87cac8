# Bug 1022: one bad `settle` made a sound one return at once

**Fixed.** Found by a review of the clients, made within the project. One task of a Node program called `settle(undefined)`. Another's `settle` then returned at once, and the next read was stale in 11 of 12 rounds.

**The cause.** Calls that come together share one, for the highest snapshot. That became `NaN`, which WebAssembly took for 0.

**The fix.** `settle` refuses what is no snapshot's number. A number above all of this reader's receipts goes by itself, since it could otherwise make the others fail.
`seen` is checked in the same way: `NaN` and `null` made a write unconditional. It costs nothing.

**The tests** are in `web/reader/test/writing.test.ts` and `collections.test.ts`.
