# Bug 1304: in a large library, a failed look-up led a correction to erase the details

**Fixed.** Found by a test of the clients, made within the project. One search was refused as a clerk pressed Correct…. The form opened empty, and saving it erased all other details, with a tick.

**The cause.** The page made up a document without details for whatever it could not look up.

**The fix.** The form shows the row's own version, and needs no look-up. A failed look-up of a name is an error. A document that the index cannot describe is marked so, and gets no form.
[Bug 1003](bug-1003-the-page-overwrote-a-colleagues-work.md) has the cost.

**The test** is the last of `testing/browser/large.test.js`.
