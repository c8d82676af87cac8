# Bug 191: an old backup's versions overtook the real ones, and took the library back to a retired cell

**Fixed.** Every node that the backup knew of was off. Each `revoke` filed a roster all the same, and advised trying again when more servers were up. After two of those, the roster that had
retired the old servers was no longer later than the folder's. So with them started, `replace-root` went back to them without a word, and a read gave the old text of a replaced document.

**Cause.** The guard of bug 5 looks for later versions, and `publish` filed a roster even if there was nobody to offer it to.

**Fix.** `publish` files nothing unless some node answers. Any node that does, and that has a roster which the folder lacks, stops it as before. A revocation stays in the draft.

**Test.** `a_folder_that_reaches_no_node_files_no_roster`, in `crates/operations/src/tenant/publish/tests.rs`.

**Cost.** None.

**Tried again.** A review made within the project, apart from the code, found that one answer was enough to get past that. Up to 16 servers of a cell may be retired without being told, and `publish` tells no librarian that it has left. With one of those still running, the old folder filed
its rosters as before. Now 17 servers of some cell must answer, of which one then knows better. `a_folder_that_reaches_only_nodes_that_may_not_know_of_their_retirement_files_no_roster` was seen to fail without that.
The way from there to a stale document was not run again. **It costs this:** with fewer than 17 up in every cell, a revocation is offered to nobody, and does not spread by itself when they return. The command says to repeat it.

**Tried a third time.** Another such review found that servers with a [notice](bug-60-interrupted-publish.md) counted among the 17, though they show no roster. If the roster that retired them never followed, an old folder
could file rosters until one replaced the notice. Now a server does not count if it is in service, is ahead of every roster that the folder has filed, and does not hold the one that is being published. That costs nothing.
`a_folder_that_reaches_only_servers_with_a_notice_that_it_never_sent_files_no_roster` was seen to fail without it. It was not run on real processes.

**Tried again.** A tester of the fixes, in a review made within the project, apart from the code, killed a retirement after its notice, on 80 real servers. The old folder filed nothing in 4 revocations and 2 tries of `replace-root`, the real folder resumed, and replacing a stolen root worked.
