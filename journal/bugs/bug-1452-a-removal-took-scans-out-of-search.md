# Bug 1452: a removal took every scan out of search

**Fixed.** Found by a check of the fix for [bug 1064](bug-1064-earlier-documents-for-a-removed-member.md), made within the project. No release had it.

**Cause.** The command made the whole index anew on the tenant's machine, which had no Tesseract.

**Fix.** If it meets a scan that it cannot read, it leaves the index as it is, and says so. The leaver's keys then open that until the indexer makes it anew.

**Test.** The case 1452.
