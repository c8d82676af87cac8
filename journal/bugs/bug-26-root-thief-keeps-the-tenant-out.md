# Bug 26: a thief of the root key kept the tenant out

**Fixed.** There were three ways.

| How | Fix | Test |
| --- | --- | --- |
| Nodes took a roster of over 4 MiB, which nobody can fetch, and `replace-root` counted them as down | No roster is longer than 2 MiB, and a server counts as there by its status | `a_thiefs_roster_that_is_too_long_to_fetch_does_not_keep_the_tenant_out` |
| One server showed a roster that an old root key had signed with a huge version, and every `publish` stopped at it | The tenant heeds only a roster that a node would take: valid, no draft, and with charters that follow its own | `one_server_with_a_replaced_root_key_does_not_stop_the_tenant_publishing` |
| The thief's credentials took all the memory that a node has for people's calls | A later root key's credential does not draw on that, and one that no longer counts can set nothing aside | `a_thief_that_uses_up_a_servers_memory_for_calls_leaves_room_for_the_next_root_key` |

The first two tests are the first cases, in `crates/lanternfold/tests/operators/locked_out.rs`, and fail with the program from before the fix. The third is in `testing/simulation/src/roots.rs`, and fails without its fix.
A fourth way, by relays that deny the tenant, had been closed already.

**Cost.** The limit on a roster's length (part of version 3). The tenant could not offer one of that length before either.

**Limit.** What the thief has set aside when the first roster arrives is held until those calls end or time out, so the second roster may need a `tenant publish` of its own.
A thief can still flood a machine, as anyone can.

**Tried again.** A review made within the project, apart from the code, tried by reading a thief's roster that moves servers to other places, a credential that claims a later era, and liars that hide their rosters.
The fix held. A thief who retires servers can make the tenant add `--abandon-writes`, and the refusal says so.
