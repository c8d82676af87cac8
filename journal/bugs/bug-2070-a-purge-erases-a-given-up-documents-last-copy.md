# Bug 2070: a purge of another name erases a given-up document's last copy

**Open.** Found by a review of the fix of [bug 2039](bug-2039-giving-up-wiped-the-last-copy.md), made within the project. A document was given up while the servers' `data.before` still had it. After a purge of something else, `salvage` no longer found it there.

**Cause.** A server cannot tell which old stripe held a purged document, so [a purge clears](bug-1070-a-purge-left-the-document-in-copies.md) all that its copies have and the library no longer does.

**No fix was tried.** Sparing such a copy would let a purge leave its document there, unless it then exits with 4 and names the copy. For that a server must tell a give-up's commit from a deletion, as [bug 1744](bug-1744-an-expired-version-stays-in-copies.md) needs too.

**Test.** The case 2070 shows it.
