# Bug 705: a device that talks only to servers did not find the cell that replaced them

**Closed for cells,** as no cell takes another's place. See [One server for each share](../decisions/one-server-for-each-share.md). A profile that outlives all 40 of its servers still [needs the new roster](../../docs/machines.md#hand-out-the-new-roster).

**Fixed for `export`, and open for `get --direct`.** Found by a tester, in a review made within the project, apart from the code, on real processes.
After a cell was retired and switched off, a device that only exported was refused every time with word of an outage, though the relay and the librarian that it knew were up. Nothing was lost, and no answer was wrong.

**Cause.** Without a relay, a client asks only servers for a newer roster.

**Fix.** An export that cannot get the catalog asks the librarians and the relays for the roster, and tries again if one came. No retrieval is changed.

**What is open.** We did not do the same for `get --direct`. A librarian is promised never to see a read, and a direct reader has chosen that no relay does. The servers were all that it may ask.
`give-up` does not ask either. `profile update`, `status --direct`, or any command through a relay, mends such a device.

**Tests.** `an_export_finds_the_cell_that_replaced_the_one_it_knew`, in `crates/lanternfold/tests/operators/export.rs`, fails with the program from before.
`known_bug_705_a_direct_reader_outlives_all_the_servers_of_its_profile`, in the simulation, shows the rest.

**Cost.** In an outage, an export is refused up to 2 s later. The Rust client has `Admin::find_newer_roster`.
