# Bug 1745: `give-up` took out a document whose title was corrected by `put`

**Fixed, but for a short document that is put again with no change at all.** Found by a test of the operator's tools, made within the project. The same bytes were put again with another title, and most disks then went back to copies from before that. `give-up` called the document `older`, or `lost` if no versions are kept, though every disk held its bytes. So it did the text of a long PDF that was put again.

**Cause.** Only the serial says whether earlier bytes are current, and every put gave a new one. It is a relative of [bug 1528](bug-1528-giving-up-deleted-a-resealed-document.md).

**Fix.** A put of the same bytes with other details keeps the document's serial, as a change of details always has. So does a PDF's text that stays the same, which takes the place of the rule for resealing. Each also keeps its record, since an earlier stripe's might not fit the entry of one that was compressed otherwise.

**What is left.** A short file that is put by itself with the same bytes and details still gets a new serial. A folder's file is no write, and a long document is known by its row. These ways were worked through, and not built:

| Way | Why not |
| --- | --- |
| Keep that serial too | The new serial is all that keeps a running `sync --delete` from deleting the document ([bug 1821](bug-1821-sync-deleted-what-was-put-again.md)) |
| And check the sync's deletions against the log | A librarian reads 32,768 entries back. Beyond that it gives the same refusal as for a write, so a large sync could not tell the two apart |
| Compare digests at `give-up` | The catalog has one for each stripe, and none for a document |
| Say in the manifest that the bytes stayed | Old disks lack the manifests since, and the others keep only those after their checkpoint |
| Keep no version for such a put, and take the lack of one for proof | Versions also expire and are given up, so replaced bytes could pass for current ones. That is worse than a false `older` |
| Keep that version under a tag that says "the same" | One of another put in between may have been given up. It also does nothing where no versions are kept, which is where it matters |
| A second number in each row of the listing, which only other bytes change | It would work. It changes the stored catalog and costs every device bytes for each name, and was not built |

**Tests.** The case `1745-…-title-was-corrected`, also with `none` and `pdf`. `1745-…-put-again-as-it-was` shows what is left.

**Cost.** A put of the same length with other details is compared with what is there. Its stripe had to be read anyway, unless it lay there alone and no versions are kept.
