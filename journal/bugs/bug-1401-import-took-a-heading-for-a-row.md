# Bug 1401: `import` took a joined table's heading for a row, and stored another column as every later text

**Fixed.** A review of the clients, made within the project, found it. It came with the fix of [bug 1334](bug-1334-import-took-a-row-for-a-heading.md).

**Cause.** A line was a heading or a row, and in doubt silently a row. `Published?` passed for a sentence.

**Fix.** `records/joins.rs` has a third answer. A line is a row if a neighbour has the same word in the same column, or if it has figures or prose where the name or the text belongs.
It is a heading if it has titles there, or the last heading's own titles elsewhere. Otherwise it and the rows below it are refused, by a message that names the line, up to the next sure heading.

**Cost.** One such line costs the rest of its table, though no longer in silence.

**Tests.** `a_heading_with_unknown_titles_…`, and the case `1401-…`.
