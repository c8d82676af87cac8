# Bug 1051: after `locate`, a missing name sent one more set of queries

**Fixed.** Found by a review of the read path, made within the project. A program located its names in a large library, and read one with what it got. The relay passed on 3 sets for a deleted name, and 2 for another. That broke the first promise.

**Cause.** `Opener::open_results` gave no hint for an absent name, and a read without a hint looks its name up.

**Fix.** Every name gets a hint, in Rust and in the package, and `exists` says what was found. The absence is no longer in the type, so a caller cannot branch on it by accident. A hint that says "absent" must not outlive the name's arrival,
so a commit that leaves new names unlisted now ends all hints. That also mends [bug 1121](bug-1121-a-hint-missed-a-new-text.md).

**Not taken.** The package could have remembered absent names, and kept its types. But then a plain `get` of a name that was once located would skip its look-up only if it was missing, which is the same leak the other way round.

**Tests.** `web/reader/test/hints.test.ts`, which compares what the relay sees. The wiretap's pair `hints-of-missing-and-present`, with a planted look-up after a miss. The case `1051-…`.

**Cost.** `locate` has another type. During an import no hint lasts, so opening a search's result takes two round trips in place of one.
