# Bug 105: a put in doubt could be told that its version was not kept

**Fixed.** `Missing` is final only for a restore.

**How it showed.** By reading: the Rust writer took `Missing` for a refusal of any write, even after a try that may have been applied. No honest librarian says that of a put.

**The test** is `a_put_in_doubt_is_not_called_refused_for_a_reason_that_only_a_restore_can_have`. It was not run without the fix. The fix costs nothing.

**Tried again.** A review made within the project, apart from the code, read which other refusals end a write that is in doubt. Only `Changed` does, and an honest librarian looks for the receipt first. The fix held.
