# The roster and credentials

> **Since extended.** People in a browser can now [sign in with the tenant's provider](front-and-sign-in.md)
> and need no credential. The tenant's command also [checks the operators' keys](one-hostile-party.md),
> and its own key [can be replaced](replacing-the-root-key.md).

## The problem

Forty operators must set a library up without anyone holding another's key, and the tenant must be able to change its
machines and its people while it serves. A roster cannot be called back: nodes pass it on, so one that has reached a
single node is soon in force everywhere. And a roster is more than a list of addresses. It says which cells a commit
waits for and which a reader believes, so a careless change can stop every write or show a reader an old snapshot.

All figures are from a 32-thread Xeon (16 cores) that ran all 42 or 82 nodes, in debug builds, beside other work (load
average 70 to 210). They show stalls and failures, not speed.

## What was chosen

The alternatives in this section were weighed on paper, and not built.

- **Cards and a description.** An operator's public half is one small file. The tenant keeps a folder of them for each
  cell, and a TOML description with a line for each cell. The description says only what should be; versions, each
  cell's `since` and the revoked keys are worked out. With a command for each kind of change instead, the present state
  could not be read anywhere.
- **Sign, start, publish.** New nodes need the roster before they start, and the others must not have it until those
  run, since every write waits for each cell. So there are two commands. A roster follows from the last one *published*,
  not the last one signed. Otherwise a cell signed into version 2, overtaken by a revocation in version 3 and published
  in version 4 would keep `since = 2`, and could speak for commits that never waited for it.
- **The tenant's command checks the rules, and nodes only the signature and version.** A node may skip any number of
  versions, so it has no predecessor to compare with, and a node that refused a roster would refuse its revocations too.
- **Credentials are signed statements; revocations are in the roster.** Issuing touches no node. Listing the people in
  the roster would take a new one for each hire, and show every operator the staff. Short lives alone would need the
  tenant's key online. A revoked key costs 32 bytes in every later roster, and is never removed.
- **`revoke` signs the roster in force plus the keys,** and ignores the description, so that a replica which is half set
  up neither goes out with it nor holds it up.
- **`publish` compares each node's roster byte for byte.** `OfferRoster` replies with a version, and that is not enough: a
  tenant's folder restored from a backup signs an old version again, every node says that it has that version, and the
  revocation in it would be lost without a word.

| A roster is refused if | Because |
| --- | --- |
| an operator has more than 4 shares, and it is no test | that operator alone could tell what is read |
| a slice keeps none of its cells, or a cell retires while no other has 34 ready servers | the documents would be gone |
| more than 6 servers of a cell are new, or fewer than 34 of a cell with new servers run | writes would stop |
| more than 16 servers of a cell leave and cannot be told (unless `--gone`) | 17 of them and 4 colluders make a pin of 21, on an old head |
| a cell's id is used again, or a server's key moves | an old attestation or disk would mean something else |
| a librarian is dropped | the newest head may bear its signature |

## What failed

**Adding a replica stalled writes and direct readers for 3 to 4 seconds.** The test follows the guide under one writer
and four readers (480 documents of 32 KB): replace two machines, add a cell, retire the first.

| | Slowest direct retrieval | Adding the cell | Failed |
| --- | --- | --- | --- |
| First run | 2.8 s | 10.2 s | none |
| Second run | 4.0 s | 11.9 s | one write, with an unknown outcome |
| Three runs after the fix (`b2ff177`) | 0.45, 0.44, 0.63 s | 4.0, 3.4, 6.5 s | none |

The first guess was that readers waited on servers that were still copying. But a new server asked the old cell for the
head, was turned away as a stranger, took that as final, and waited out a 4 s limit on its own empty cell before it asked
again. A librarian allows 3.5 s for publishing. Now the new server asks one old server every 100 ms, and takes a
denial as temporary.

**A device that knew only retired servers was stuck,** although those were running and held the newer roster: readers
learned of rosters from attestations, which retired servers rightly refuse. The refusal now says why, and the device asks
them for their roster (`98dab26`).

**The guide's own export failed** at its first run. The admin's profile had lain unused while every node that it knew was
replaced, which is just how a profile for emergencies is kept. `profile update` now takes a roster from any node's disk.

**The first test of SIGTERM was wrong.** It waited for a moment when the server had taken 120 queries and answered none,
and in one run of two that never came. It now freezes the server to count what it owes (`8d29531`). It passed 12 runs of
12, and with the time for finishing set to zero failed 5 of 5.

## At a larger size

The guide again, with a tenth of the documents of 200 KB and the rest of 500 bytes, while three loops ran `get`,
`get --direct` and `put` from the restarts to the retirement:

| Documents | Import | Replace two machines | Add a cell | Export from 24 servers | Commands | Failed | Slowest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20,000 (0.4 GB) | 49 s | 20 s | 23 s | 8 s | 468 | 0 | 0.92 s |
| 40,000 (0.8 GB) | 106 s | 33 s | 55 s | failed: the stale profile above | 922 | 0 | 1.17 s |

## What is left

- A new cell must fetch the catalog before the first write after `publish` can end. At 400,000 names that is unmeasured;
  if it takes over 3.5 s, writes are refused meanwhile. A librarian could go on under the old roster until then.
- Machines that the tenant has declared `--gone` must never be started again. Others that leave without being told are
  [counted over all rosters](../bugs/bug-60-interrupted-publish.md).
- A librarian's key can be refused by every node, but heads that it signed still verify. The tenant's key cannot be
  changed, except by exporting into a new library.
- Operators are told apart by the names on their cards, which the tenant has to check.
