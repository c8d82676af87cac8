# Bug 1745: `give-up` takes out a document whose title was corrected by `put`

**Open.** Found by a test of the operator's tools, made within the project. The same bytes were put again with another title, and most disks then went back to copies from before that. `give-up` called the document `older`, or `lost` if no versions are kept, though every disk held its bytes.

**Cause.** Only the serial says whether earlier bytes are current, and every put gives a new one. It is a relative of [bug 1528](bug-1528-giving-up-deleted-a-resealed-document.md).

**Not tried, for want of time.** The librarian could compare every put with a document of the same length, and keep the serial if they are the same. All that takes a new serial for a new version must be checked first.

**Test.** The case 1745 shows it.
