# Bug 204: `give-up` promised an earlier version in a library that keeps none

**Fixed.** There it prints `lost` in place of `older`, and the guide says to export first, which saves that version.

Found by reading. The version goes into the archive, and with no archive `--yes` let the servers remove it. **The test** is `no_earlier_version_is_promised_where_none_is_kept`, of the rule alone, and cannot be built without the fix.

**Tried again.** A review made within the project, apart from the code, read which names `give-up` calls `saved`, `older` and `lost` beside what the librarian then keeps, also with a full archive and for texts. That held. Without `--yes`, a document whose earlier stripe is
out of reach just then is listed as `lost`. The librarian gives nothing up in that case.
