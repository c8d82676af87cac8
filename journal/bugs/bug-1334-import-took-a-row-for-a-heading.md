# Bug 1334: `import` took a sound row for the heading of a joined table

**Fixed.** Found by a check of the uploads' fixes, made within the project. It came with the fix of [bug 1026](bug-1026-import-stored-other-texts.md).

**How it showed.** A row with the values `file` and `text`, or a quoted text with `; name; content;` in it, was dropped without a word. At worst so were all later rows, and the exit code was 0.

**The cause.** Each row's first line was split by every separator, whatever its quotes, and one cell that could be a title was enough.

**The fix.** What stands around the line must bear it out. The first such rule caused [bug 1401](bug-1401-import-took-a-heading-for-a-row.md), which has the present one.

**The tests.** `a_row_with_the_words_of_a_heading_is_a_row`, and `1334-import-takes-a-row-for-a-heading.py`.

**Then.** A lone row such as `Court,file,text,Title` still read as a heading, in silence. If it could be a row, and has no title for a name or a text where rows have those, it now puts the columns in doubt, and a message says so.
So does `file,scan,text,Affirmed.`, whose text is a sentence. The test is `a_row_that_could_as_well_be_a_heading_…`.

**The limit.** A document that is called `name` and reads `text` is the very bytes of a joined table's heading, so no reader could get both right.
