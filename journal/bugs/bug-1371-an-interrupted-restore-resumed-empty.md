# Bug 1371: an interrupted `up --from` resumed as an empty library

**Fixed.** Found by a review of the operator's tools, made within the project, on real processes. After a kill, `up` with the same `--dir` said that it was ready, and held no document.

**Cause.** The mark of an unfinished start did not say what had been begun.

**Fix.** It has the export's path. `up` without `--from` then refuses, and names it.

**Test.** `a_new_library_takes_back_all_of_an_export_with_its_log_and_earlier_versions`.
