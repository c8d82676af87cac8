# Bug 2020: sending a folder again renewed no long PDF's text

**Fixed.** Found by a check of the fix for [bug 1183](bug-1183-unchanged-files-were-stored-again.md), made within the project. It came with that fix, and no release had it. Words under a black bar, which `28db192e` had stored, stayed in a large library's text.

**Cause.** An unchanged PDF was left alone if it had any text.

**Fix.** The text is retrieved, and must be the one that would be stored now.

**Limit.** Where a device's note says that a folder's file is unchanged, as for `sync`, the file is not read at all. So the changelog says to upload such a PDF by itself.

**Test.** The case `2020-…`.
