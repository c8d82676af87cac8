# Bug 1026: `import` stored other texts than it was given

**Fixed.** Found by reviews of the clients, of files and of earlier leads, made within the project. Each exited with 0.

| What was stored | Cause | Now |
| --- | --- | --- |
| A text without its outer spaces | Every unquoted cell was trimmed | A text loses only as many spaces as its column's heading has |
| A date or a title as the text | Short rows were taken, and so were long ones whose last cells were empty | A row has the heading's cells, or as many more empty ones as most rows have |
| A second heading, and then the wrong column | Only the very same heading was known, and no second byte order mark | Each joined table is read by its own heading |
| `NULL` or `\N`, while another column had the opinion | Only details knew words for no value | Texts and names know them too |
| Garbled citations, or none | A list in a cell was split as prose, and objects were dropped | Both are read, or the row is refused |
| A JSON number as a float prints it, or another field in place of a list | Values were built first and judged afterwards | A number is kept as written, and a list is refused |
| Part of a JSON array | Its end was not looked for | A missing end is a bad row |
| The last text of a file that was cut | A whole file may lack its last line break too | The row is stored, and named with its line and its name |

The last cannot be refused without refusing sound files, since the two can be the same bytes.

**Tests.** Those of `crates/intake/src/records/tests.rs`, `import-trims-a-text.py`, `import-stores-the-wrong-cell.py` and `import-cut-in-its-last-cell.sh`.

**Cost.** A table that leaves out its rows' last, empty cells has those rows refused. Nothing tells them from rows that lack an earlier cell.
