# Bug 1587: `import` missed a joined table's heading, and stored its titles as texts

**Fixed.** A review of the clients, made within the project, found it.

**Cause.** A heading had to be a line of its own, with known titles for a name and a text. It was none if the file before it lacked its last line break, or if it called its text `opinion`. The old heading then stayed in force.

**Fix.** Only a table of the same width can be misread, since the rows of any other are refused. So two more kinds of line put the columns in doubt, with a message that says why, until the next sound heading:

- A bad row whose last cells are as many titles as the table has, and not the same ones.
- A line with as many cells as a row, half of them titles and none a value, which repeats one of the old titles and has a title where a row has its name or its text.

**What failed.** The first attempt did not ask for a row's width, and so refused sound rows below a heading that was stuck on but had not changed. The second missed one that was stuck to a text of several lines (bug 1876).

**Limits.** A heading that shares no title with the one before, and lacks a known one for the name or the text, is a row to any reader. Nor is a stuck heading with another separator noticed, though the rows below it are refused.

**Tests.** The case `1587-…`, and `a_heading_that_is_stuck_to_a_row_…`. `known_bug_1587_…` shows the first limit.
