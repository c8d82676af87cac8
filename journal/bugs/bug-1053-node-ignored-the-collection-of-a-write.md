# Bug 1053: Node ignored the collection of a write

**Fixed.** Found by a review of the clients, made within the project. `put` and `delete` were given `{ collection }`, as `get` takes it. They published the document, and deleted everybody's.

**The cause.** The package passed over every option that it did not know.

**The fix.** Writes and `locate` take `collection`, and each write names its own to the network half. `arguments.ts` refuses an unknown option or detail, options that are no object, and a write's `collection: undefined`.
That covers opening a reader, reading, listing and searching too. `get` refuses a hint of another collection than the one that it is given.
Python and the local API already refused what they do not know.

**The cost.** A program that passes a whole search result as details or options must pick out its fields.

**The tests** are the last two of `web/reader/test/collections.test.ts`.
