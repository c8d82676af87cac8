# Bug 2142: after a declared loss, a purge left the document's words on an admin's device

**Fixed.** Found by a test of the operator's tools, made within the project. An admin ran `index` at snapshot 24, and accepted a loss. Another purged a document at snapshot 4, and her cache kept its words.

**Cause.** The cache's note says at which snapshot it was exact, by a bare number. That was of the lost history, and so passed for later than the purge.

**Fix.** A number that a lost history may have had counts for nothing, whichever program accepted the loss.

**Test.** The case 2142.

**Cost.** From such a purge until the library's numbers pass the lost ones, that admin's `index` keeps no cache.
