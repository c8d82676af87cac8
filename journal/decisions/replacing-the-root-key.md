# Replacing the root key

## The problem

A review of `6d66ec2` set a library up as a tenant would. The root key was one unencrypted file and also the library's name, so after loss or theft the
only remedy was a new library. The tenant compared 40 cards by hand. An earlier review had left two relatives open: an operator could put in force a roster
that the tenant had signed and not published, and a thief of a librarian's key could stop the library for good.

## What was chosen

The alternatives were weighed on paper and not built, unless the table says otherwise.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who names the next key? | Two of three offline recovery keys, in a chain of charters, as in The Update Framework (TUF) | The old key: a thief would do it first. TUF wants the new keys' signatures too, which the first roster gives us |
| What names the library? | A key that signs the first charter and is thrown away | The hash of that charter. It is as safe, but every test library would need a chain |
| A thief signs version 2^60 | Each root key has its own million versions | TUF's way, forgetting the old version at a change of key. Our versions also order heads, attestations, cells and stored catalogs, and each would need the era beside it |
| Honest credentials | The new roster lists the digests of those that the folder issued: 32 bytes each, up to 20,000 | Signing them again, which needs every holder to fetch one. Keeping those from before some date, since the thief writes the date |
| A node holds a thief's roster | Credentials carry the chain, so the tenant's new one gets in. The node also asks the servers of the roster that it was given by hand | Letting strangers offer rosters, which gives them a megabyte of our memory each |
| The file | Encrypted PKCS #8 with scrypt, which OpenSSL opens | age. Resolved with its `armor` feature it added about 80 crates, two of them second versions |
| Recovery keys | No passphrase | One each. It would be needed once in years, and the threshold already guards against one theft |
| An unpublished roster | `sign` makes a draft, and `publish` signs it again | A second signature on the same bytes, which is one more format |
| Enrolling | A key that works once signs the card | A list of fingerprints, which is the same 40 comparisons |

The price of the way back is paid by a command whose profile is so old that most relays, or 13 servers of a cell, are new to it. It first asks five of the
profile's servers, which shows them that it is active, and takes up to 2 s if they are all silent. `profile update` ends that.

## What failed

The simulation has 60 seeds in which the key is lost under the usual load and faults, and 60 with a thief. All counts are of those.

- **We believed that an honest librarian's signature is always good.** The thief gave one a roster of the thief's own servers. It committed there, moved the
  register, and later built on a snapshot that no honest server had, which stopped the library (7 seeds). So a charter now says which version was the tenant's last.
  Heads made under a later one are void whoever signed them, and `recover-register` lowers a register in this one case.
- **We first refused any head from a later era,** so that a thief's could not outlast the change. With no thief at all, 14 seeds failed: readers and servers that had
  not yet heard of the new roster took honest heads for forgeries. The rule is gone. A head is judged by its signer, who must be listed.
- **A thief's endorsement made servers forget how far they had got** (2 seeds). The tenant then endorsed an old snapshot, or none. A server now remembers the furthest
  snapshot that it applied, even when it falls back to an ancestor.
- **A library with no commit yet** had only a head that the old root key signed, and readers raised an alarm between the two rosters (1 seed). That key now keeps
  its standing until the second, as a revoked librarian does.
- **Kept credentials did not work in a browser.** A front shortens a credential's life to that of the pass, which changed its digest. Only the TypeScript reader's test
  against real processes showed it.
- **A reader whose only relay had been replaced asked the servers again,** although its pins already showed that its roster was the newest. An older test caught that.
- **Reads failed for 6 s while a stolen key was replaced.** An audit found it, with 6 servers cut off. A head made under the thief's roster lost its standing with the
  first new roster, and the head that replaces it comes with the second. Each step between the two waits for the servers that are cut off. The simulation made no
  read in that gap. Such a head now counts until the second roster, as a revoked librarian's does, and afterwards if it names the endorsed snapshot.

## Following the guides

Just before `6548288`, on one busy machine, we ran every command of the tenant's guide, of "Undoing writes" and of the guide to disasters in one empty folder and one
library of 40 servers, with `doctor` between them. It took 66 s, and each change of root key about a second. The passphrase was also typed at a terminal.

| We stumbled on | Done |
| --- | --- |
| The two side guides each go on from the import, and not from each other. After "Undoing writes", two commands here named a purged document and a revoked clerk | The guide says so |
| Only the guide to disasters said to back up after a revocation. Recovering from an older backup would let that person in again | Every `publish` and `revoke` says it |
| After "Retire a replica", no profile's first roster names a running server, so the way back from a thief is gone | That recipe says to hand the roster out |

The guide to reading in a browser, the operator's page under systemd and the doctor's outages were left to their own tests.

## What is left

A manifest that names roster 2^60 no longer stops writes once its librarian is revoked. **A commit whose pieces exist nowhere still stops every retrieval.** Going back
before it takes the old pieces, which servers drop after 8 s. They would have to keep the last snapshot that was whole until a later one is, across restarts, and the
tenant would have to name it. Even then a thief could commit well-formed rubbish, so the export stays the last defence.

The other limits are in [the threat model](../../docs/hostile-parties.md#what-is-not-defended).
