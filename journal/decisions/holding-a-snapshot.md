# An export's snapshot is held, and a purge takes all

**The problem.** Servers drop a replaced stripe after about 10 s, so an export chased the newest snapshot ([bug 510](../bugs/bug-510-an-export-never-ends-beside-replacements.md)). The first fix took replaced documents from the archive. It failed with `restore_days = 0`,
needed two more fixes for versions that were given up, and could not serve a whole export, whose volumes are merged and expire as it reads.

| Option | Result |
| --- | --- |
| Read from the archive and the log | 180 lines, and the three faults above. Deleted. |
| Keep only what no write has named | Each replacement still costs a stripe. |
| **Servers keep the snapshot's pieces on disk, under a lease** | About 40 lines in the server. It costs at most a second copy of a server's data for each of 4 holds, and no memory. |

A server already kept displaced pieces on disk until its peers had their successors, and served them. A hold only puts off their removal. With 5,000 documents, 500 writes and the export stopped for 12 s, it now ends as exactly the snapshot
that it began with, whether or not versions are kept. Before, it began again.

Two wrong guesses, both caught by that test. The export moved to the newest snapshot after any failed read, so the few reads that the pause had broken threw the held snapshot away; it now stays while a pass brings anything.
And the rule for which pieces a snapshot needs used a lower bound on when a piece was displaced, where it takes an upper one.

## A purge

A purge said that it was done while the title lay in manifests for up to four checkpoints, which in a quiet library is for ever, and the words in the index until an indexer ran.

- **Titles.** A librarian that has applied a purge makes a checkpoint at once, and its manifest keeps no history. That needs no new field, and a librarian that takes over finds the purge among the manifests that it replays.
  Making four checkpoints would have spared nobody. The price is that every device that was closed downloads the catalog again.
- **Words.** Waiting for a following indexer would be cheaper, since that has its cache, but a purge would then fail wherever none runs. So the command indexes by itself, and reads every document to do so.
- **Holds.** A purge ends them, and the export moves on. So an export never keeps sealed bytes on the servers.

A purge in a small library takes 12 to 14 s, of which 8 are the servers' retention. An indexer that was building from a catalog with the document could have brought its words in afterwards,
so the command first switches to the index that is in use, which makes that one's switch fail.

Four ways were left for a title or a word to outlast a purge that had succeeded.

| Where | Now | Not chosen |
| --- | --- | --- |
| A library's very first index, which nothing overtook | The command switches from no index to none | Making an index at each purge, which reads every document of a library that wants none |
| Blocks that an overtaken indexer went on to store. Its switch failed, but the words lay on the servers until the next | A generation is named for the snapshot that it was made from, so the librarian stores no more of it after a later switch | Having the indexer look for a purge first, which is the same race |
| An idle relay's memory. It forgot only when a reader asked for news, and only if it saw the one checkpoint after the purge | Each second it lets go of all that the servers' newest manifest no longer keeps. The command asks each relay, as it does each server | An expiry of the cache, which would bound it and prove nothing |
| The file `genesis`, which the tenant keeps and every operator is sent | The catalog travels in each server's folder of `shards`, which has the pieces too and is deleted once the library runs | Having `migrate node` delete what it was given, after which it could not be run again |

No purge can reach a device's disk, an export or a backup.
