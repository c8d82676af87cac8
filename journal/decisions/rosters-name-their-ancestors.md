# Rosters name their ancestors

## The problem

A node took any roster with a higher version, and the tenant's folder took its own last roster for the library's. With two copies of the folder, or an old one, a command that ended with 0 undid another that had.
Nine bugs came of that, from [1013](../bugs/bug-1013-a-new-root-forgot-a-secret.md) to [1063](../bugs/bug-1063-a-new-root-let-leavers-back-in.md).

## Who notices a fork

| Option | Why not, or why |
| --- | --- |
| The command compares rosters more carefully before it offers one | Done too. But a laptop can sleep between that look and its offer |
| Nodes refuse a roster that drops a revocation | They cannot see members or titles |
| Each roster names its parent | A node that missed a roster cannot check the next |
| Servers promise first, as in Paxos | One server that missed the promise takes the loser, and passes it on |
| **Each names its last 64 ancestors, and nodes refuse a rival** | Chosen. At most 700 bytes |

A node that took the loser must get back. It does so when a pin quorum shows it a rival, which no roster on a write quorum can meet, or when a later roster names the loser as overruled.
Devices take any higher version as before: they keep nobody out, and a page reaches no server to count.

Refusing is not enough, since a librarian might write under the loser. So it commits under a roster only once a write quorum holds that very one. Nothing is then ever sealed under a loser,
and merging needs only what the loser took away. That is the same rule as for a draft that was set aside, and the same code.
The price is that servers split evenly between two rivals take no writes until the tenant publishes again. Both commands have then failed and said so.

The new field comes last and takes no bytes while it is empty, so every stored roster opens unchanged. A new library format would have needed a migration of every server's data for it.

## No key twice

A generation's keys follow from the era's secret and a number, so a restored folder derives those that its original has handed out.

| Option | |
| --- | --- |
| A public salt in each turn | The leaver has the key that it would go into |
| A secret for each turn | Every ring grows by 3.6 KB a turn, by calculation: 1.3 MB after a year of evenings |
| **A random secret whenever the folder turns out to be a copy** | Chosen. The folder notes the change time of its file `roster`, which no copy keeps |

A snapshot of the whole machine does keep it. For that case drafts carry no spares, and a declared loss always begins an era. What is left is a library and its tenant's machine that go back together, with no loss declared.
A tenant who unpacks the folder for each command would grow the rings without end, so a copy begins no era once an admin's ring has 1 MiB.

## A thief's revocations

`replace-root --stolen` used to undo them, and with them the tenant's own since the backup. It then wrapped every secret for a librarian that had been revoked as stolen. Nothing tells the two apart,
so they now stay, as removals did, and `--readmit` is the tenant's word that they were the thief's. Refusing until the tenant has chosen would have left the thief in charge meanwhile.

## The test

`twins::story` draws commands for three copies of the folder from a seed, kills some and pauses others, and compares the library with a model of what ended with 0.
