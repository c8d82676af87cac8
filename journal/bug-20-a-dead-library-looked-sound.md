# Bug 20: `status`, `doctor` and `/ready` were green while no read worked

**Partly fixed.** A server that has failed to rebuild a piece is not ready, and says why. One that is late with a volume of the archive fails `/ready`, and `doctor` warns of it.

**How it showed.** With a stripe on 23 disks every retrieval was refused, and `status` mostly said "It can take 6 more server failures".

**The cause.** A server counted as ready while it lacked up to two pieces and none was overdue, and each failed repair put the due time off. Volumes had no part in the verdict.

**The fix.** A gap remembers that a repair has failed. A missing volume leaves the state as it is, since queries do not need it and relays go by the state,
but once it is overdue it shows as the server's trouble.

**The tests** are `a_library_that_has_lost_a_stripe_never_looks_sound` and `a_server_that_lacks_a_volume_says_so_and_answers_all_the_same`, in the simulation. Both were seen to fail without the fix, and both first cases now pass.

**The cost.** On a new disk `/ready` now also waits for the archive.

**What is open.** A stripe that a stolen or faulty librarian coded wrongly spoils every retrieval, while each server holds exactly what was committed and so is ready.
Only reading the stripe shows it, as `give-up --read-all` does. `known_bug_20_status_tells_of_a_stripe_that_was_coded_wrongly` has the case.

**Tried again.** A review made within the project, apart from the code, read it and ran the tests, and found nothing beyond what is open.
