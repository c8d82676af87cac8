# Bug 1452: a removal took every scan out of search

**Fixed.** Found by a check of the fix for [bug 1064](bug-1064-earlier-documents-for-a-removed-member.md), made within the project. No release had it.

**Cause.** The command made the whole index anew on the tenant's machine, which had no Tesseract.

**Fix.** If it meets a scan that it cannot read, it leaves the index as it is, and exits with 4, since the leaver's keys still open that.
The tenant's folder notes the snapshot, and `tenant publish` succeeds once all of the index has been made since then.

**Test.** The case 1452.
