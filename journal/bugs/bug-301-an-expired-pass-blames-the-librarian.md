# Bug 301: a write whose pass expired halfway was left in doubt, and the librarian was blamed

**Fixed.** A writer now gets the proof of its receipt. Nothing false was acknowledged or refused.

**How it showed.** Found by the tester who checks the promises, in a review made within the project, apart from the code, in `wrong_clocks` at `73becec`. The record of that run was not kept.
One TypeScript upload ended in "the write may or may not have been applied (a librarian gave a receipt, but did not show that the servers hold it)". A librarian and 34 servers were up, and the write had been applied.
The only librarian's clock had jumped 30 days ahead 0.7 s before, and that device's next two writes were told that their sign-in had expired. That breaks P33 and P35.

**The cause.** A pass or a credential can expire between a receipt and the call for its proof. Both writers took any failure to get that proof for the librarian's, and said so whatever the last refusal was.

**The fix.** If the last try was turned away for the writer's sign-in or credential, that is the reason given. The outcome is still unknown, since a receipt alone may be a thief's word.

**Tests.** `a_writer_whose_credential_expires_between_receipt_and_proof_is_told_of_that` in the simulation, and "a write whose sign-in expires between receipt and proof is in doubt for that reason" in
[`clocks.test.ts`](../../web/reader/test/clocks.test.ts). Both were seen to fail with the words above. `wrong_clocks` still failed at `d832f0b` for one such write, which its checker does not excuse.

**Tried again.** A tester of the fixes, in a review made within the project, apart from the code, saw all 32 writes in doubt name the expiry, in TypeScript. The Rust client was not run.

**The second fix.** For 12 s after it has given a key a receipt, by a clock that cannot jump, a librarian answers that key's `Settle`, `GetProof` and `GetManifests` even if its pass or credential has expired. Everything else is refused as before, and a revocation counts at once.
The writers are unchanged.

**Its test** is `a_writer_whose_credential_has_expired_since_its_receipt_gets_the_proof_and_nothing_else`, at a front and over a node's own port, which fails without it.
On real processes, 8 writers wrote until their credentials ran out. Before, all 8 ended in doubt. Now none does.
`wrong_clocks` was run once, on overloaded cores, and left no write in doubt. **It still failed:** two TypeScript reads were refused with 6 servers down, one as late and one because "the servers' keys have changed", and the servers' logs showed two dates where it wants three. Neither was traced.

**Its cost.** For those 12 s an expired writer can still see manifests, which name documents. A write stays in doubt, rightly, if its receipt is lost on the way and the sign-in expires before it is sent again, or if the person signs out meanwhile.

`wrong_clocks` passed its one run at `f3cfd38`, on a quieter machine.
