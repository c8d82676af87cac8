# Bug 1925: in Node, calls to the library waited for as long as the program went on searching

**Fixed.** Found by a review of the clients, made within the project. Beside a program that ran `Finder.search` 20 at a time, a `get` was not sent for 41 s.

**Cause.** A call waits out the pause that hides a search, and each search that ran past the pause's end moved that on.

**Fix.** A call is put off only once. A search that might then run past the end first waits for it, and sends the calls that are held. To send them whenever the thread is next free would have shown how long that search took.

**Cost.** Such a search blocks for up to its own allowance.

**Test.** `hiding.test.ts` in the package, on a clock of its own.
