# Bug 07: `restore --writer` overwrote an upload that was acknowledged while it ran

**Fixed.** A write can name the snapshot that it was decided on, and is refused if its name has been written since.

**How it showed.** A clerk mended a document during the undoing of 1,500 names. The restore replaced it, and printed nothing.

**The cause.** The log was read once, and a restore had no condition.

**The fix.** `Write` has `seen`, and the librarian holds it against the log, so a new librarian knows as much as the last, and a document that only moved to another stripe
counts as unchanged. `restore --writer` works in rounds, each from the log as it then is, and reports from the last. `restore NAME` has the same condition. [Bug 11](bug-11-two-clerks.md) uses it too.

**Rejected.** The list of kept versions would tell of a replacement without reading the log, but not with `restore_days = 0`, where overwriting is final.
A snapshot's number in each row of the catalog would change its format, and forget deleted names.

**The tests** are `undoing_a_thief_leaves_an_upload_that_comes_after_the_log_was_read`, which fails with the program from before, and the simulation's `conditions`. The first case passes.

**The cost.** `Write` is a byte longer and there is a new refusal (part of version 3). The command reads the log up to four times, or more if it is overtaken. A commit with such a write decodes
the end of the log. A write that was decided more than about 32,768 entries ago is refused as changed, and one whose part of the log cannot be read as unavailable.

**Tried again.** A review made within the project, apart from the code, read the condition against repeated writes, purges and expiry, and ran it against a log that had lost pages. It never let a stale write through. But it refused a sound one ([bug 232](bug-232-refused-after-a-loss.md)), and the undoing overwrote an upload whose entry was lost ([bug 233](bug-233-an-upload-in-lost-pages.md)).
