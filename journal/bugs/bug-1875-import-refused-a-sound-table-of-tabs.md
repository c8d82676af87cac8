# Bug 1875: `import` refused a sound table of tabs

**Fixed.** Found by a check of the fix for [bug 1822](bug-1822-import-changed-cells.md), made within the project. It came with that fix, and no release had it.

**Cause.** A numbered paragraph within a quoted text has one tab, and so passed for a row of two columns behind a stray quote.

**Fix.** The value must also end in a row, and have no pair of doubled quotes.

**Test.** `stray_quotes_in_a_table_of_tabs_…` in `crates/intake`.
