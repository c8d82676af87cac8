# Bug 1366: a hint overrode the collection that `get` was given

**Fixed.** Found by a review of the clients, made within the project. With Housing chosen, a Node program located a name, and then asked for everybody's document with that hint. It got Housing's.

**Cause.** `Reader.get` took the collection from the hint, and dropped the caller's. The Rust client's `get_by` takes nothing but the hint, so it has no such conflict.

**Fix.** Such a call is refused before anything is sent, as one with another name's hint is. Ignoring the hint would also be right, but the look-up would show peers that the read was of another collection.

**Tests.** `web/reader/test/hints.test.ts`, and the case `1366-…`. It costs nothing.
