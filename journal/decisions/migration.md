# Migrating through a whole export

**The problem.** Format 4 changes manifests, rosters and names, and later formats will code every stripe anew. What format 3 stored must open whole all the same. The way that
existed, `export` and `put`, lost the log, the earlier versions, every revocation and the tenant's key.

## Options

Only the last was built. The others were weighed on paper.

| Option | Why not |
| --- | --- |
| Convert each server's folder in place | Forty operators would each run a converter that has to agree on every hash, and each later format would need another. A kill leaves a folder that neither version reads. |
| Export over the old wire | The frozen code would need TLS, frames and messages too. A library that was restarted from copies exports an old snapshot as verified. |
| Import by requests to a running library | A half-imported library answers "no such document", and signs it. An admin who may import a log can forge one. Replaying writes serves replaced versions. |
| **Read the old disks, export, and code a genesis offline** | The tenant must collect 24 shares' folders, and send out 40 new ones. Writers stop while everything is coded. |

The frozen reader (`crates/format3`, about 860 lines) shares only the field's arithmetic with the rest. It takes the folders as an unordered bag: a piece's hash tells its share, and its root its slice. So slices,
replicas, wiped disks and rotted files need no code of their own. The export is plain files and JSON, so a later format changes only `Export::found`, which `up --from` and `tenant sign --from` use for backups too.

## Time

On three shared cores, in memory (tmpfs), with the tests' build. Each was run once.

| Library | Time | |
| --- | --- | --- |
| The test's: 157 documents, with a checkpoint | About 0.1 s | The test of kills migrates it up to eight times, and finishes twelve switches, in 1.5 s. |
| 20,202 documents of 2.5 GB, with 194 real opinions and a version of each. Its servers had 4.6 GB | 24.9 s until `up` was ready, 30 s of processor, 348 MB of memory | Documents, details and the log's hash equalled the old program's own export. |

That is 100 MB a second, so about 17 minutes for the first tenant's 100 GB if disks keep up, and without sending anything. Most of those documents do not compress. Texts take up to 7 ms a slot, as in an upload.

## What a review found, and the answers

A review made within the project attacked the plan on paper.

1. *Stopping the librarians is no fence.* It proposed revoking them all. Instead each node checks, when it switches, that it has nothing later than the epoch's snapshot. An acknowledged write is on 34 servers, so the new library cannot start without it.
2. *Old servers go on answering.* A node that has switched has a roster that the old program refuses, and a write needs 34 that have.
3. *A half-imported library answers.* It is a genesis, with one commit point. The key in etcd now has the format in its name.
4. *The source may be stale.* The register is required, and its snapshot must be readable. For a library of `up` whose register is in etcd, only the heads are compared.
5. *Going through `put` changes documents.* Nothing does. Documents are packed again, and details and flags are carried. Of two names that become one, one is numbered. A document that does not expand, which only a stolen librarian can store, stops the migration and is named.
6. *The archive.* Pages come out byte for byte, unless a name in them changes. Ages are kept, and purged versions left out. Snapshots are **not** numbered on: the tree over history counts its leaves from 1. A mark in the log
   keeps a librarian from taking an old page's snapshot for a recent one.
7. *The tenant's folder may be a backup.* A node whose roster is as new as the migration's, or revokes more, does not switch.
8. *Devices and profiles.* A device reads its old head, and is told if the epoch drops it. An earlier head cannot be proved. A profile needs `profile update`, since the client links no old roster.
9. *Bug 510.* See [holding a snapshot](holding-a-snapshot.md).

## What went wrong

Whether a folder still needs migrating is told by the purpose that its roster is signed for. The format was raised without that string, and the old reader passes over fields at the end. So the second start of a migrated library tried
to migrate it again, and was stopped only by `before-migration` being in the way. The test that starts it twice found that.

## What is left

Writers stop for all of the coding and sending, and not only for an increment. Old copies stay until someone deletes them, and no purge reaches them. Only the last roster is carried, so the tenant's folder forgets which cell ids and server keys were retired before.
