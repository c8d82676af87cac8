# Bug 301: a write whose pass expired halfway was left in doubt, and the librarian was blamed

**Partly fixed.** The doubt is right, and now has the right reason. Nothing false was acknowledged or refused.

**How it showed.** Found by the tester who checks the promises, in a review made within the project, apart from the code, in `wrong_clocks` at `73becec`. The record of that run was not kept.
One TypeScript upload ended in "the write may or may not have been applied (a librarian gave a receipt, but did not show that the servers hold it)". A librarian and 34 servers were up, and the write had been applied.
The only librarian's clock had jumped 30 days ahead 0.7 s before, and that device's next two writes were told that their sign-in had expired. That breaks P33 and P35.

**The cause.** A pass or a credential can expire between a receipt and the call for its proof. Both writers took any failure to get that proof for the librarian's, and said so whatever the last refusal was.

**The fix.** If the last try was turned away for the writer's sign-in or credential, that is the reason given. The outcome is still unknown, since a receipt alone may be a thief's word.

**Tests.** `a_writer_whose_credential_expires_between_receipt_and_proof_is_told_of_that` in the simulation, and "a write whose sign-in expires between receipt and proof is in doubt for that reason" in
[`clocks.test.ts`](../web/reader/test/clocks.test.ts). Both were seen to fail with the words above. `wrong_clocks` still failed at `d832f0b` for one such write, which its checker does not excuse. Keeping P33 there would take a proof that an expired pass may still fetch.

**Cost.** None.

**Tried again.** A tester of the fixes, in a review made within the project, apart from the code, saw all 32 writes in doubt name the expiry, in TypeScript. The Rust client was not run.
