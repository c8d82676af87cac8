# Bug 61: a write that was applied was called refused

**Fixed.** The TypeScript writer calls a write refused only if it cannot have been applied.

**How it showed.** A connection was reset during an upload, the browser sent it again by itself, and the page showed the second copy's refusal as "Not stored". And a write that `close()` cut off ended as `unavailable`.

**The causes.** A browser does not say that it has sent a request twice. The end of the reader failed all calls alike.

**The fix.** In a browser, the refusal of a write that was sent leaves it in doubt, unless the refusal holds for every try (`Invalid`, `Changed`). An outage is found beforehand, from the librarian's status,
and the write is then not sent. A write that is under way when the reader ends, or when anything else fails on the device, ends as `unknown-outcome`.
Having the librarian answer for the first copy would not do: it may have restarted, and its front refuses before it.

**The tests** are "the refusal of a write that the browser may have sent twice…" in `testing/browser/writing.test.js`, and "a write that is under way when its reader is closed…" in `web/reader/test/writing.test.ts`,
which was seen to fail without the fix. Both first cases pass.

**The cost.** In the first seconds of an outage, when it stays over its rate, and when the archive is full, the page says "may or may not have been stored", with the reason, of a write that was not.

**Tried again.** A review made within the project, apart from the code, read every way out of the TypeScript writer, and what a second copy is told. One that was applied gets its receipt before any condition is looked at. The fix held.
