# Bug 231: one writer could leave everybody's writes in doubt

**Fixed.** The librarian finishes a round of attestations even if whoever began it has gone.

**How it showed.** In the simulation, a writer kept calls of `GetProof` waiting, and took each back before the servers had answered. Another writer's put was stored, and ended as unknown after 12 s.

**The cause** came with the fix of [bug 10](bug-10-a-receipt-on-the-librarians-word.md). Calls take turns at a round, and a round ended with the call that had begun it, so that nobody behind could share it.

**The fix.** A round has a task of its own, as that of settling has. So a proof waits for two at most.

**The test** is `a_writer_who_keeps_taking_back_calls_for_proofs_leaves_no_other_write_in_doubt`, which was seen to fail without the fix. The fix costs nothing.

**Tried again.** A review made within the project, apart from the code, read what a writer gains by hanging up while it waits for a round, or for manifests. It holds up nobody else. That held.
