# Bug 1164: a sound log was called rewritten

**Fixed.** Found by reviews of the keys, made within the project. The keys had turned and no librarian was up. An admin's `log` and `export` exited with 5.

**The cause.** The roster has no spare of the staff's key, and a page that did not open counted as altered, whatever the reason.

**The fix.** Both first see that the device has the key of each page's generation, and otherwise say that the keys have changed. A page under a generation that never was still fails its verification.

**The cost** is one more pass over the sealed pages. **The tests** are the two cases 1164.
