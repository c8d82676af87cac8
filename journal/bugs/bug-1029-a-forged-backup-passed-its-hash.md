# Bug 1029: a forged brief in a backup passed the hash that was kept elsewhere

**Fixed.** Found by a review of the tenant's work, made within the project, on real processes. A collection's document was changed in an export, with its index and that one's hash. The restored library served it.

**Cause.** Each list had a hash of its own, and nothing bound them to `index.jsonl.sha256`.

**Fix.** That file has a line for every list: the cover, the log, the versions and each collection's index. `sha256sum --check` reads it. Founding a library, `export --from`, and `put --details` of a collection hold each list to it.

**Test.** `a_restore_keeps_the_revocations_and_the_time_for_versions_and_takes_no_changed_list`.

**Limits.** An older export's file has one line, and still opens. No list names what an incomplete export saves in `older/`.
