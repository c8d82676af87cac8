# Bug 1451: a revocation filled the archive

**Fixed.** Found by a check of the fix for [bug 1064](bug-1064-earlier-documents-for-a-removed-member.md), made within the project. No release had it. After a member of a collection of long documents was revoked, every replacement and deletion was refused.

**Cause.** The command sealed them afresh unasked, and each keeps an earlier version.

**Fix.** It leaves the long documents if their versions would fill over half of the archive, and says so. They then stay open to the leaver until `reseal`.
Keeping no version would be better, but undoing a writer goes by those versions. That has not been tried.

**Test.** The case 1451.
