# Bug 1305: in a large library, the page called the same file a different one, of 0 bytes

**Fixed.** Found by a test of the clients, made within the project. A file that was added again before the index had it was refused, with an offer to keep both.

**The cause** is that of [bug 1304](bug-1304-a-failed-look-up-erased-details.md): the made-up size was compared with the file's.

**The fix.** Where the size is not known, the librarian is asked whether the bytes are the same. That costs sending the file.

**The test** is the last of `testing/browser/large.test.js`.
