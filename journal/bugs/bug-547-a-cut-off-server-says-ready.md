# Bug 547: a server that is cut off from every node calls itself ready

**Fixed since.** A server that has heard from fewer than 6 others in 2 s asks more of them, those that it heard last first (`contact.rs`). So it need not wait for its gossip to get past silent peers, and is `catching-up` after 4 s in place of 20. The expected failure is an ordinary test.

**The half about siblings is closed,** since there are none. See [One server for each share](../decisions/one-server-for-each-share.md). The 20 s remain.

**Partly fixed.** Found by a tester of the core on real processes, in a review made within the project, apart from the code.

**How it shows.** Over 20 s after the cut, `/ready` was 200 at snapshot 2, while the others were at 12. `doctor` and `node wait` do fail, and no read is stale, since a pin takes 21 servers.

**Cause.** A server compares what it has applied only with its own head.

**Fix.** A server is `catching-up`, and says why, if in the last 20 s it has heard from fewer than 6 others of its cell and from no sibling. Any 7 of a cell include one that has each acknowledged write.
It goes on answering, so only what is reported changes.

**The second fix.** A tester of the first, in a review made within the project, apart from the code, paused a server while the tenant replaced it. Every peer then denied it, which counted as being heard, so it stayed ready.
A peer that has denied a call and served none since no longer counts. `/ready` also said only "0 pieces to go", and now says why if no piece is missing.

**Not taken.** Asking for 21 of its cell. The first servers of a replica that is rebuilt one at a time would never be ready, though their siblings keep them current.
So 7 or more of a cell that are cut off together still call themselves ready. No write is acknowledged meanwhile, so they miss none.

**What is left.** A server that is cut off calls itself ready for 20 s, which is what its gossip needs to get past half a cell that is silent. Two siblings that are cut off together do so for as long as it lasts.
Each would have to say whom it hears, which its status has no field for. `doctor` shows both, and no read is stale. Two tests `known_bug_547_…` are expected to fail.

**Tests.** In `regressions.rs`, `a_server_that_is_cut_off_does_not_call_itself_ready` was expected to fail. It and `of_a_cell_of_40_…` fail without the fix. The second also shows that 21 stay ready beside 19 silent ones,
and `a_server_that_hears_only_from_another_replica_stays_ready` that a sibling is enough. `a_server_that_was_replaced_while_…` fails without the second fix.

**Cost.** After a cut or a pause of over 20 s, a server takes about 2 s to call itself ready, and until then relays ask it last. One that is shut out still calls itself ready until it has asked most of its cell, for up to about 10 s.
