# Bug 60: an interrupted `publish` left a retired cell serving stale documents

**Fixed.** `publish` filed a roster that retired a cell, and was killed or lost the cell before telling it. The next command started from the filed roster, under which nobody was leaving.
The cell went on attesting to its last snapshot, and serving revoked readers.

**Cause.** The folder took "filed" for "told". And a retired server cannot learn by itself, since every node that has the new roster shuts it out.

**Fix.** Before a roster is filed, the servers that leave go into `untold.toml`, and each comes off when it has been told or is declared `--gone`. Every later `publish` or `revoke` offers its roster to
them first, and refuses while enough of any earlier roster's cell are left to make a pin. `sign` warns of that. If the command died when only some had been told, the roster used to spread from those
to the librarians. Now a retired server keeps it from librarians and from servers that stay, until one of those shows that it has it from the tenant, and `tenant/roster` stays a draft
until enough are told. In case it gets out all the same, a retired server passes it on to the others of its cell that were retired, at once, and then every second until each has it.

The list also ends an older limit: servers that were down when they were replaced were counted for each roster alone, so that over several rosters enough could gather to make a pin.

**Tests.** `a_cell_that_an_interrupted_command_did_not_tell_is_told_before_any_later_roster_is_in_force` and `servers_that_were_replaced_without_being_told_are_counted_over_all_rosters`, in
`crates/operations/src/tenant/publish/tests.rs`, and `a_replica_stops_attesting_though_only_one_of_its_servers_was_told_that_it_retires` and
`commits_wait_for_a_retiring_replica_until_the_tenant_has_told_the_others` in the simulation. Each fails without its fix. The first case passes, both ways, and also when
it kills the command one rename later, which is now the one after filing.

**Tried.** At first any denial counted as that sign. A review made within the project, apart from the code, found that a new server denies the retiring ones from its draft on. The last test now has one.

**Cost.** A revocation is refused while such a cell cannot be reached, until it is back or declared `--gone`: to go on would put the retirement in force. Untold servers are asked at every `publish`, which
takes up to 2 s longer if their packets vanish.

**A hostile server** among those told first could still hand the roster to a librarian, and the rest of its cell was then stale for as long as nobody reached them. So they are no longer told with the roster. They get a *notice*:
a draft that revokes their own keys, which no other node takes. The roster leaves the tenant only when too few are left without one to make a pin. Where too few leave to matter, no notice is sent.
`nothing_that_would_retire_a_cell_leaves_the_tenant_until_that_cell_has_been_told` shows it for the command, and fails without the fix. The first case still passes, both ways. In the simulation, `a_retiring_replica_answers_nothing_stale_though_its_notice_gets_out_early` replaces the test that was
expected to fail, whose hostile server had the roster, and `servers_that_have_their_notice_attest_no_more_even_after_a_restart_and_still_take_the_roster` shows the servers' side.

That costs one more round of calls. Between notice and roster, so also after an interruption there, a device that knows only the retiring cell and uses no relay is refused, where it used to be sent on.

**Tried again.** A review made within the project, apart from the code, reran the first case, and read what an interruption at each step of `publish` leaves. That held. By running, it found that `replace-root` left the same
kind of cell untold, which is fixed as [bug 190](bug-190-a-cell-the-backup-never-knew.md).

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. Nothing was stale. It found bug 422, which the notice had brought in.
