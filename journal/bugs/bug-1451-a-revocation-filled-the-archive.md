# Bug 1451: a revocation filled the archive

**Fixed.** Found by a check of the fix for [bug 1064](bug-1064-earlier-documents-for-a-removed-member.md), made within the project. No release had it. After a member of a collection of long documents was revoked, every replacement and deletion was refused.

**Cause.** The command sealed them afresh unasked, and each keeps an earlier version.

**Fix.** Beyond half of the archive's room, the librarian keeps no version of what it seals afresh. The document is the same, so that was only a precaution against a thief of an admin's key, who can purge anyway.
If the name has earlier versions it must keep one, since they may lie in the same row. It refuses that beyond nine tenths, and the command then exits with 4.

**What failed.** The first fix left the long documents as they were, and so open to the leaver.

**Tests.** The two cases 1451.
