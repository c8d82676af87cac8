# Bug 10: writers believed any receipt, even a revoked librarian's

**Partly fixed.** Both writers believe a receipt only once the servers' signatures bear it out.

**How it showed.** A librarian's thief answered a put with a receipt and stored nothing. It was believed until the revocation, and for a while after it.

**The cause.** Nothing signed a receipt.

**The fix.** The writer asks the librarian for [a proof](../docs/protocol.md#a-write): attestations of 21 servers, and the manifests from their newest head back to the one that lists
the write. More servers than may collude must hold that, and have settled it. `Settle` is checked likewise. Without a proof the writer goes on to the next librarian, and at worst says that the outcome is unknown.
The librarian brings the proof, so a write needs no relay. The writes of one commit share one.

**What remains.** Until it is revoked, a thief can really commit a write's id with other bytes or none, as it can commit or destroy anything. It can also call a write refused and commit it.

**The tests** are `a_receipt_for_a_write_that_the_servers_do_not_hold_is_not_believed` and `a_librarians_word_that_a_write_has_settled_is_not_believed`, and their twins in `web/reader/test/writing.test.ts`.
The twins were seen to fail without the fix. The first case passes.

**The cost.** Each acknowledgment takes one more round trip to the librarian and one from there to the servers, and the writer downloads about 5 KB and the commit's manifest. It was not measured.
A write that is stored is reported as unknown if no librarian can then show it. There is a new request, `GetProof`, and librarians may send `Attest` (part of version 3). A librarian keeps up to 16 MB of recent manifests.

**Tried again.** A review made within the project, apart from the code, read the proof against changes of roster, replicas, restarts and 6 servers down, and found no false receipt that is believed beyond what is said above. By running, one writer could hold up everybody's proofs ([bug 231](bug-231-a-writer-held-up-every-proof.md)). By reading, a writer on a slow line may be left in doubt beside a large import, if it takes over 12 s for the first megabyte of manifests.
