# Bug 10: writers believed any receipt, even a revoked librarian's

**Closed for three librarians,** by [two signatures](../decisions/two-signatures.md). The four tests pass there. With one or two, a librarian is trusted with the contents, for the reasons below. What follows is from before that.

**Partly fixed.** Both writers believe a receipt only once the servers' signatures bear it out.

**How it showed.** A librarian's thief answered a put with a receipt and stored nothing. It was believed until the revocation, and for a while after it.

**The cause.** Nothing signed a receipt.

**The fix.** The writer asks the librarian for [a proof](../../docs/protocol.md#a-write): attestations of 21 servers, and the manifests from their newest head back to the one that lists
the write. More servers than may collude must hold that, and have settled it. `Settle` is checked likewise. Without a proof the writer goes on to the next librarian, and at worst says that the outcome is unknown.
The librarian brings the proof, so a write needs no relay. The writes of one commit share one.

**What remains.** Until it is revoked, a thief can really commit a write's id with other bytes or none, as it can commit or destroy anything. It can also call a write refused and commit it.
[Writers cannot stop the thief, and what they could do about its word costs more than it gains.](#why-the-rest-stays-open)

**The tests** are `a_receipt_for_a_write_that_the_servers_do_not_hold_is_not_believed` and `a_librarians_word_that_a_write_has_settled_is_not_believed`, and their twins in `web/reader/test/writing.test.ts`.
The twins were seen to fail without the fix. The first case passes.

**The cost.** Each acknowledgment takes one more round trip to the librarian and one from there to the servers, and the writer downloads about 5 KB and the commit's manifest. It was not measured.
A write that is stored is reported as unknown if no librarian can then show it. There is a new request, `GetProof`, and librarians may send `Attest` (part of version 3). A librarian keeps up to 16 MB of recent manifests.

**Tried again.** A review made within the project, apart from the code, read the proof against changes of roster, replicas, restarts and 6 servers down, and found no false receipt that is believed beyond what is said above. By running, one writer could hold up everybody's proofs ([bug 231](bug-231-a-writer-held-up-every-proof.md)). By reading, a writer on a slow line may be left in doubt beside a large import, if it takes over 12 s for the first megabyte of manifests.

**A revoked librarian's refusal** was still believed by both writers, though its receipt was not. So a write that the thief had committed could be called refused even after the writer had heard of the revocation.
It is now in doubt until another librarian gives its receipt. `a_revoked_librarians_word_that_a_write_was_refused_is_not_believed`, and the end of `web/reader/test/revocation.test.ts`, were seen to fail without that.

## Why the rest stays open

Three tests named `known_bug_10_…` in [`receipts.rs`](../../testing/simulation/src/receipts.rs) show it, with the real librarian doing the thief's work. A fourth is in `stolen_librarian.rs`.

**A refusal.** The writer must hand over its document before it can be refused. Take two runs: in one an honest librarian is cut off from the servers and says so, and in the other a thief says the same
and keeps the write. The writer gets the same bytes at the same moments, so it reports the same. The thief commits afterwards, and has the key to do so. To bind it, the servers would have to record the refusal,
and a write is refused just when too few of them can be reached. Signing writes would not help, since this one is genuine. A writer could call refused only what it has never sent, asking for the librarian's
state first. We built that in the Rust writer, and ran it. The test of the false refusal then passed, and so did 60 seeds. But 4 of 62 stories failed, three of them those of `prompt.rs`: writes that met an honest outage
ended as unknown, where they are promised a refusal within 5 s. No variant escapes that. An outage can begin between the question and the write, and the writer then has just the two runs above. It must give both the
same outcome: refused is false in one, and unknown breaks that promise in the other. So while a key may be stolen, the two promises cannot both be kept. We took the change out, because it stops no thief, who stores
the document all the same, and because every honest refusal, also that a name has changed, would leave its writer in doubt.

**Other bytes.** We worked out a closer proof, and did not build it. Manifests would carry each stripe's leaves, a commit would take one write to a name, and the writer would find the hash of its own bytes there.
That catches the thief of the first test. The thief of the second commits the write faithfully, replaces it, and only then passes on the receipt. Every fact about that commit is true, so
any proof of it passes, and no reader ever gets the document. If the writer also looked at later commits, or read the document back, the thief would wait for that, and replace it before the writer's call returns.
So the tenant would see the same as now, and would pay 768 bytes a stripe in every reader's manifests, and writers that must compress exactly as their librarian does.

**The right digest over noise.** Nor would that proof stop the first thief for more than a moment. In `known_bug_10_a_thief_earns_no_receipt_by_storing_noise_under_the_right_digest` the thief commits just the name, seat and digest
that the writer's bytes give, with 40 pieces of noise. Every server checks its piece against the manifest, syncs it and settles the commit. The put is acknowledged, and the document is on no server.
Any path from the manifest to the writer's bytes passes, and so would 34 signatures for the pieces. Only 24 pieces together tie a stripe's roots to its digest: no server has more than one, and they give
23 other documents away. The writer could retrieve its document instead, at the price of a scan on every server for each upload, and the second thief passes that.

**No check by the writer can work.** Whatever it checks, and whomever it asks, there is a last reply that it waits for. Let the thief be honest until that reply has been sent, and then replace or destroy the document
before it arrives. The writer sees exactly what it sees of an honest librarian, so it must acknowledge, or else acknowledge nothing ever. And the servers must take the second commit, which they cannot tell from another writer's.
So a closer proof would only make the other thieves do as this one does, with the same outcome for every later reader.

All come from one thing: a librarian's key may write any document. Taking that away needs writers who sign documents and readers who check them, also for restores and
sign-ins. That is another design, and even it would not bind a refusal.
