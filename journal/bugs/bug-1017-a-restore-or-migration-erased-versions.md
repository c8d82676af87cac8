# Bug 1017: a restore or a migration shortened `restore_days`, and erased kept versions

**Fixed.** Found by a review of earlier leads, made within the project, on real processes. A library that kept versions for 365 days was founded again from its export, kept 30, and erased the older ones at once.
A migration took `restore_days = 0` from a slip in `library.toml`, and `migrate node` then ignored the corrected parcel.

**Cause.** An export did not record the setting, and a first roster took it from the description alone. `migrate node` compared only epochs, which two parcels share.

**Fix.** The cover records it. `tenant sign --from` and `migrate library` raise both settings to the export's, in `library.toml` too, and `up --from` takes them as its defaults.
For an older export, a time that would erase a version at once is raised to the oldest one's age and 30 days. `migrate node` compares the whole roster, and the genesis.

**Tests.** `a_restore_keeps_the_revocations_and_the_time_for_versions_and_takes_no_changed_list`, `a_library_that_up_made_is_resumed_and_an_export_founds_another`, and the end of bug 1008's.

**Cost.** A tenant who wants a shorter time signs once more.
