# Bug 1121: a hint changed the outcome of `orText`

**Fixed.** Found by a review of large libraries, made within the project. A long PDF replaced a short one during an import. With an earlier hint the outcome was `long`, and without one the text came.

**Cause.** A hint also says where the document's text lies, or that there is none. A large commit left its new names unlisted, and hints outlasted it.

**Fix.** That of [bug 1051](bug-1051-a-missing-name-had-no-hint.md), which has the cost: a commit lists all that it changes, or ends all hints. Counting the text of an old name as old cannot work. The directory has only keyed hashes, and cannot tell whose text a name is.

**Test.** "After a commit of many new names…" in `web/reader/test/hints.test.ts`.
