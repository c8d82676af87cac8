# Reading the stores for loss

A review made within the project, by someone who had written none of the code, at `7818ce40`. The question: where can what was built since `4d0bcc67`
lose an acknowledged write, or store something wrong? It looked most at features that were built side by side, and meet.

## What was read

The librarian, but for its guessing and its proofs. The server's inventory, staging, volumes, leases, checkpoints and catching up. The workers. The catalog's records, runs, directory and wide rows, and the vault.
`export`, founding, `salvage`, the migration and `format3`. `put`, `sync`, `import`, `restore`, `purge`, `reseal` and `give-up`. The tenant's publishing, collections and new root key.

## What was wrong

All of it is mended, and all but 9 has a test. *Run* means that the test also failed on the programs from before. The others were found by reading.

| | What happened | Cause | Now |
| --- | --- | --- | --- |
| 1 | After `reseal`, `restore --writer` left every long document that a thief had forged, and exited with 0. `restore NAME` undid the sealing, and said that it had restored the document | Sealing a long document was logged as the admin's replacement. Revoking, sealing afresh and restoring is the natural order after a theft | The log has an action `reseal`, which undoing passes over |
| 2 | `reseal` brought back a long PDF's text that had been deleted or purged while it ran | It sends the text that it listed at its start, and only the PDF's name was checked for later writes | The text's name is checked too |
| 3 | A folder's `x.pdf.txt` was acknowledged, and went when `x.pdf` was next replaced | It had the same bytes as the PDF's own text, so it was left alone, and stayed a text | It takes that one's place |
| 4 | `sync` called a file unchanged for good, though the library had somebody else's bytes of that length | Two puts of one name in one commit took one serial, and the ledger concludes from serials without a gap that nothing was overwritten | The overwritten put uses up a serial |
| 5 | After a loss, `give-up` deleted documents as `older` whose present bytes it had found, and an export left them out. Where no versions are kept, they were gone | A name counted as written if it was in a commit that logged anything. Tidying now moves hundreds of names in such commits | It goes by the serial, which changes just when the bytes do |
| 6, run | `put` of an export stored `older/collections/` for everybody | The guard knew only the export's top folder | It knows this one too |
| 7 | `import` of a folder with an export in it stored the collections and the history for everybody | Only `put` had that guard | Both have it |
| 8, run | An import that was repeated after a declared loss skipped a lost correction of the same length | Its notes go by name and length, and outlived the epoch | They count for one epoch |
| 9 | `give-up`, an incomplete export and `restore --writer` named lost documents without their collection, so one could be put back into everybody's | | They add it, as `log` does |
| 10 | The test of an admin's chunks sealed nothing afresh | Its library never turned its keys | It is replaced by one that revokes a writer first, and finds `reseal` in the log |

For 1 we weighed logging nothing, as for short documents, which would also spare the archive a copy of each long one. But that chunks are the same document is only the admin's word, so a stolen
admin's profile could then replace one without a trace.

## What held

Nothing was found in the order of a commit's steps, in taking over, in the second signature, in what servers remove and when, in the workers or in the migration. These suspicions were wrong:

- That an honest manifest's run could count as damaged, and so change nothing. A commit has under 2 MB of rows, and 8 MB are expanded. Details cannot hold a pointer's byte.
- That merging runs could swallow an error at the end of a page. The next row is always pulled before the error is taken.
- That a stripe of documents could have the width by which blocks are known. The two go in different steps.
- That a long document could lose its row when one commit displaces and restores it, or while an older version of the same bytes expires.

The unread fixes `91675fcb`, `3f1e6189`, `5c4819e1` and `fa8303de` are right, apart from the test in 10.

Two runs on real processes, each once and on 2 cores, found nothing either:

- **Features together, after the mending.** A large library with a collection and three librarians took 44 random steps of `put`, `sync`, `import`, `rm`, `purge` and `restore`, with documents of up to 7 MiB that often had the same bytes.
  After 26 steps a new library was founded from its export. Four exports, each but the first made from the one before, matched a model of the documents, and lost no version.
- **Rebuilding by peers,** in a build from shortly before it was added. Of 40 servers with 18,000 documents, 4 were wiped. While they rebuilt, 2 others were paused, one of the 4 was killed and started, and a document was replaced. Then a long one was purged.
  After 30 s all 40 had the same files. With only 24 left running, those 4 among them, the export was whole. Two tries before it had failed, the second for certain because the script started the killed server before its port was free.

## What is left

None of these was reproduced.

- The guard of 6 and 7 knows an export by `history/log.jsonl`. It does not know one that was interrupted, or a copy of `collections/` alone.
- Two kept versions with the same long bytes share a row, which goes with the later one. If that one's volume is given up, the earlier cannot be restored either.
- A repeated import skips a document that somebody has since replaced by one of the same length. That write then counts as the later one.
- `reseal` keeps a version of each long document, so it can fill the archive.
