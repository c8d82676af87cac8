# Bug 20: `status`, `doctor` and `/ready` were green while no read worked

**Fixed.** A server that has failed to rebuild a piece is not ready, and says why. One that is late with a volume of the archive fails `/ready`, and `doctor` warns of it.
A stripe that was coded wrongly is an outage too.

**How it showed.** With a stripe on 23 disks every retrieval was refused, and `status` mostly said "It can take 6 more server failures".

**The cause.** A server counted as ready while it lacked up to two pieces and none was overdue, and each failed repair put the due time off. Volumes had no part in the verdict.

**The fix.** A gap remembers that a repair has failed. A missing volume leaves the state as it is, since queries do not need it and relays go by the state,
but once it is overdue it shows as the server's trouble.

**The tests** are `a_library_that_has_lost_a_stripe_never_looks_sound` and `a_server_that_lacks_a_volume_says_so_and_answers_all_the_same`, in the simulation. Both were seen to fail without the fix, and both first cases now pass.

**The cost.** On a new disk `/ready` now also waits for the archive.

**Tried again.** A review made within the project, apart from the code, read that and ran the tests, and found nothing more but what follows.

**A stripe that was coded wrongly,** by a stolen or faulty librarian, spoils every retrieval, while each server holds exactly what was committed and so is ready. Only a query shows it.
- A relay's probes already met it, and it went no further than the log. Now, if 32 servers answer an examination and the wrong ones still cannot be told, which 4 liars cannot bring about,
  the relay says so and fails `/ready` until a probe passes. If most relays say so, `status` and `doctor` report an outage. Readers' calls go as before.
- Where no relay is up, `status` and `doctor` retrieve a fixed name themselves.

`relays_tell_of_a_stripe_that_was_coded_wrongly_until_it_is_given_up` and `status_tells_of_a_stripe_that_was_coded_wrongly` were seen to fail without this. The second now calls what the commands call.
It costs that one retrieval, with the index if the device lacks it. The news takes until the next probe: 2 s for each relay on average in an idle library, and a tenth of that with readers.
A node cannot retrieve, so an operator's `doctor DIR` goes by the relays alone. A stripe that is a codeword of other documents than its digest names fails only its own readers, and is no outage.
