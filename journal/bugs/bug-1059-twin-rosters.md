# Bug 1059: two rosters of one version undid a revocation

**Fixed.** Found by a review of the keys, made within the project. A laptop slept in the middle of a command while the tenant went on from a backup. Its next command let a revoked writer in again, or gave one collection's documents to another's members.

**The cause.** A version stood in for a roster's ancestry, in the folder and at the nodes.

**The fix.** Rosters name their ancestors, nodes refuse a rival, and a librarian commits only under a roster that a write quorum holds. The folder sets a loser aside, and keeps out whoever that shut out. The options and the costs are in [the design](../decisions/rosters-name-their-ancestors.md).

**The tests** are `twin-roster-undoes-a-revocation.py`, `twin-roster-opens-another-collection.py`, `twins::story`, `a_node_refuses_a_rival_of_its_roster_until_most_servers_hold_that`,
and `a_roster_that_lost_to_its_rival_takes_nothing_from_the_winner_and_still_keeps_its_leaver_out`.
