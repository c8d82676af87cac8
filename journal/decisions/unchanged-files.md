# How a writer knows that a file is unchanged

## The problem

A review made within the project ran `put` on one folder every night. Each run replaced every document, and kept the same bytes as an earlier version, until the archive was full and deletions were refused.

## The options

| Option | Cost | Verdict |
| --- | --- | --- |
| Compare lengths, which the listing has | None | Wrong: `Affirmed.` and `Reversed.` have one length |
| A hash of each document in the catalog | 8 bytes a document that do not compress, for every reader or in a section of its own | The simplest to use. Not built, since readers would pay for what only writers need |
| Retrieve the document, and compare | A scan for each file | A write would then depend on what a retrieval decoded to, which nothing that leaves a device may |
| **Send it, and let the librarian leave the same bytes alone** | The upload, and a place in a commit, which proves the receipt | It alone ends the filling of the archive and the log, from any device |
| **Besides, note on the device which bytes each serial stands for** | About 70 bytes a file in the state folder, and the listing | It spares the upload. With each file's times, it spares the reading too |

## What a note may claim

A receipt does not say which serial the document got. That is read from a listing afterwards, by when somebody else may have replaced the document. A wrong note would hide that for good. So a note is made only where it is certain:

- The name has a serial from before our write. Then the librarian left it alone, so it has our bytes.
- Or our write must have taken a serial, and every serial that was given meanwhile is still listed. Then nothing was written over.

The first draft lacked "must have taken a serial". A write that was left alone takes none, so a colleague's later one leaves no gap. In doubt the file is sent once more, and the first rule then applies.

A single file that is `put` by itself is still written. We had first left it alone too, and a test of undoing a theft failed: a clerk who uploads a document again vouches for it, and the log must show that.

## Figures

`bench/sync`, in the dev build, with the 40 servers and the writer on two cores of a busy machine. The files are one line each.

| Files | All new | Unchanged, three runs | All touched, and so read |
| --- | --- | --- | --- |
| 100 | 1.3 s | 0.042, 0.035, 0.040 s | 0.035 s |
| 100,000 | 252 s | 2.2, 2.0, 1.7 s | 2.4 s |
