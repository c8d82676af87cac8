# Bug 04: a draft that was corrected let `publish` retire a slice's only cell

**Fixed.** New servers were started with a draft that gave their cell slice 0. The tenant corrected it to slice 1 and published. The servers went on copying
slice 0 and called themselves whole, so slice 1's old cell was retired and discarded, and every document was lost.

**Cause.** A server takes its place once, from the roster that it was given, and nothing compared that with the roster in force.

**Fix.** A server's status names its place. `publish` refuses before it files anything if a new server that runs has another place than the roster gives it, and says
who must join again and restart. A server that finds out later, because it was off, is blocked and answers nothing but its status, so neither a commit nor `publish`, `node wait`
or `node discard` counts it. `node join` refuses a roster that would move a server which has served.

**Test.** `servers_that_started_with_a_draft_that_was_then_corrected_never_pass_for_holding_their_slice`, in `crates/lanternfold/tests/operators/drafts.rs`. It fails with the program from before the fix.
In the first case `publish` is now refused, and all 30 documents are exported.

**Cost.** `Status` has one more field (part of version 3).

**Not chosen.** Having every new server run the very draft that is published needs no field. But each revocation in between would then have 40 operators join again.

**Tried again.** A review made within the project, apart from the code, reran the first case. By reading, it tried a corrected share or cell id, a restart without a new `join`, a server that was off at
`publish`, and a misplaced server's sealing keys. The fix held.
