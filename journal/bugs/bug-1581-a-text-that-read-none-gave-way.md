# Bug 1581: a text that read "None" gave way to another column

**Fixed.** A review of `import`, made within the project, suspected it. With the columns `text` and `content`, the row `None,memo` was stored as "memo".

**Cause.** The fix of bug 1026 took such a word for no value whenever another column had a text.

**Fix.** It gives way only to a column of HTML or XML, which has the same document in another form. Otherwise the row is refused, and `--text-field` chooses. That is also the cost, for a dump that writes `None` for no value.

**Tests.** `a_text_that_reads_none_…` and the case `1580-…`.
