# Bug 1970: Node's `put` stored a shared buffer's later bytes

**Fixed.** A review of the clients, made within the project, suspected it. A program filled one `SharedArrayBuffer` for each of 8 puts. All were acknowledged, and 7 names held another's bytes.

**Cause.** `put` relied on `postMessage` to copy the document for its worker. That shares such memory instead.

**Fix.** `put` copies shared memory at the call. `locate` and `fetchText` also read their caller's array and options after waiting, and now copy them. Those two were found by reading, and have no test.
Python's `put` takes only `bytes`, which cannot change.

**Test.** The case `1970-…`.
