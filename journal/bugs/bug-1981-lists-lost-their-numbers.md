# Bug 1981: a list's numbers were lost in silence, if a style sheet or an RTF table made them

**Fixed.** A review of the readers of files, made within the project, suspected it. A complaint whose paragraphs are numbered by `::before` and `counter()` had no numbers. Nor had an RTF file with `\ls` but no `\listtext`.

**Cause.** Rules for parts of elements were dropped, and only `ol` was counted. In RTF we relied on the numbers that most programs write out.

**Fix.** `html/counters.rs` works out counters and `content`, for `::before`, `::after` and `::marker`, and a list's style decides whether it has numbers. Bullets, icons and tips stay out.
`rtf/lists.rs` counts for a file that writes no number out. What cannot be worked out, such as Hebrew numerals or RTF's `\pn`, reads `[unread: number]` and marks the file.

Twelve sheets were compared with what Chromium prints. That showed that an item which is displayed as a block is not counted, which was mended.
Of 349 pages of programs' manuals, none changed its text or its mark.

**Cost.** With their sheets put into them, 31 such pages took up to 2.7 times as long to read, and 0.8 s at most. None changed its mark.

**Limits.** A sheet in another file is not seen. An RTF file that writes out one number is trusted to write them all.

**Tests.** `numbers_that_a_style_sheet_makes_…`, `rich_text_has_its_numbers_…` and the case `1980-…`.
