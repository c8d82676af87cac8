# Bug 1063: `replace-root` undid a revocation or a removal

**Fixed.** Found by a review of the tenant's work, made within the project. There were four ways.

| How | The fix |
| --- | --- |
| Another copy of the folder shut somebody out while the command ran | It [looks again](bug-1013-a-new-root-forgot-a-secret.md) |
| `--stolen` undid the tenant's own revocations with the thief's | They stay, unless the tenant adds `--readmit`. The reasons are in [the design](../decisions/rosters-name-their-ancestors.md) |
| Servers that went back to copies, or got new disks, never fetched the rosters that they had missed | Each fetches those that more than 4 of 21 peers keep, after a start or a gap, and is not whole before |
| Members whom a thief had added were undone in silence | The command lists every right that any undone roster gave |

**The cost.** After a thief has revoked people, the tenant must say so or issue anew. A server that starts asks its peers one more question.

**The tests** are `replace-root-undoes-a-revocation.py`, `going-back-forgets-a-removal.py`, `replace-root-hides-the-thiefs-members.py`, `twins::story`,
and `whoever_was_revoked_after_the_backup_stays_out_until_the_tenant_says_that_a_thief_did_it`.
