# Bug 1118: names were garbled in silence

**Partly fixed.** Macintosh text whose only accent passes for an apostrophe, as in `Sol’s` for `Solís`, is still taken for Windows text.

A review of ordinary files, made within the project, found it. A page's `<meta charset>` was ignored, mail with no charset read `Ib��ez`, and Macintosh's `Martín` read `Mart’n`.

**Cause.** Pages were always guessed at, mail never, and only plain text was checked for garbled words.

**Fix.** All go through `decode_declared`, a mail's headers too. What was guessed is checked, and the check knows more of the marks that Macintosh and MS-DOS leave.

**Tests.** `crates/formats/src/tests/letters.rs`, and the tests of `crates/text/src/decoding.rs`.

**Cost and limits.** `Mart’n` and `Ass’n` have the same bytes, so the check rests on spelling. `aqu’`, `as’`, `s’` and verbs such as `recib’` are caught where no quote has begun, and the page now marks a garbled plain text too.
`país`, `París` and their few kin are caught after a Spanish word, as `a_macintosh_accent_does_not_pass_for_a_possessive_…` shows.
But among English words `Solís` has the very bytes of `Sol’s`, and to mark every text in a code page would mark ordinary ones; `known_bug_1118_…` shows that.
