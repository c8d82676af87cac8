# Bug 1461: once a long PDF's text was purged, `sync` never stored the redacted PDF

**Fixed.** Found by a test of the clients, made within the project. It came with the fix of [bug 1054](bug-1054-a-sync-undid-a-purge.md). The command exited with 0, and readers kept the unredacted PDF.

**Cause.** The mark of the text's name barred the whole put.

**Fix.** The librarian stores other bytes without their text. It cannot know whether the new text still has what was purged, so bringing one back takes a `put` of that one file.

**Test.** The case `1461-…`. **Cost.** That upload does not say that its text was left out.
