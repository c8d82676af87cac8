# Bug 465: the TypeScript `put` acknowledged other bytes than those of a `Uint16Array`

**Fixed.** It took a caller who ignored the types.

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code. The `put` succeeded, and the document came back truncated.

**The cause.** Nothing checked the argument, and packing took each element for one byte.

**The fix.** `put` refuses anything but a `Uint8Array`, which includes Node's `Buffer`, with the error `input`.

**The test** is `a document that is not an array of bytes is refused…` in [`writing.test.ts`](../../web/reader/test/writing.test.ts). It failed without the fix.

**Cost.** None for a caller who keeps to the types.

**Tried again.** A tester of the fixes, in a review made within the project, apart from the code, got 8 kinds of byte array back exactly, and had 6 other arguments refused.
