# Bug 2026: at a low rate, `import` stored unchanged PDFs again

**Fixed.** Found by a check of the fix for [bug 2020](bug-2020-a-folder-renewed-no-text.md), made within the project. It came with that fix, and no release had it. A writer with one retrieval a second replaced 8 of 12.

**Cause.** The texts were retrieved side by side, and one that was refused for the rate counted as missing.

**Fix.** They take the same turns as the stubs.

**Test.** The case `2026-…`. It rests on a rate by the real clock, so it is among those that fail no run.
