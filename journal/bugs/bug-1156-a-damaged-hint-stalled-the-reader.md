# Bug 1156: one damaged hint stalled the Node reader

**Fixed.** Found by a review of the read path, made within the project. A hint that was cut short was refused, and no later read ever ended.

**Cause.** Both halves were started at once. The secret half refused the hint, and the network half then waited for ever for it to aim. Every later step queued behind that one.

**Fix.** `Reader.get` decodes the hint with its other arguments, before either half hears of the read.

**Test.** "A damaged hint is refused…" in `web/reader/test/hints.test.ts`, with five kinds of damage. The cost is decoding about 60 bytes twice.
