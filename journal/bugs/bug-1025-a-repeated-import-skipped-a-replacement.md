# Bug 1025: a repeated `import` exited with 0, and left somebody else's bytes

**Fixed.** Found by [reading the stores](../measurements/reading-the-stores-for-loss.md). It took a replacement of the same length between the two runs.

**Cause.** The notes knew a stored document by its name and length.

**Fix.** A writer already fetches the manifest that bears out each receipt. `Stored::last_serial` gives the collection's last serial from it, and a note counts only while its name is listed with no higher one.
That made withdrawing notes needless. The ledger of `sync` uses the same number ([bug 1183](bug-1183-unchanged-files-were-stored-again.md)).

**Tests.** `a_repeat_stores_again_what_somebody_has_replaced_with_as_many_bytes_and_names_a_row_that_may_be_cut` and `repeated-import-skips-a-replacement.sh`.

**Cost.** A note has 24 bytes in place of 16. The earlier release's notes are not used, so an import that it began is sent again, and what is there is left alone. The same goes for documents whose commit changed no name.
