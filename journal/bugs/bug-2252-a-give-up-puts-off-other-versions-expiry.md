# Bug 2252: a `give-up` puts off other versions' expiry

**Open.** Found by a review of the operators' tools, made within the project. A version that was to be kept for 86 s expired after 142, since a part of an earlier volume had been given up meanwhile.

**Cause,** by reading. `replace_lost` in [`archiving.rs`](../../crates/librarian/src/archiving.rs) dates what remains of the volume as new, and `expired` stops at it.

**No fix was tried.**

**Test.** The case 2252 shows it.
