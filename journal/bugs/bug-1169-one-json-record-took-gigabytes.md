# Bug 1169: one JSON record of 100 MB took over 2 GiB, and ended an import

**Fixed.** Found by a review from outside the code, made within the project. Most of the record was a list that `import` does not use.

**Cause.** Every value was built.

**Fix.** `records/object.rs` passes over unused fields, and refuses a record whose name and details have over 1 MiB.

**Tests.** `a_field_that_is_not_used_is_not_built` and `one-json-record-takes-gigabytes.py`.

**Cost.** A record is scanned for its end before it is read. That was not measured.
