# Bug 1404: `import` guessed a code page for each cell, and stored short ones garbled

**Fixed.** A review of the clients, made within the project, found it. In one Russian table, `Суд` came out as Hebrew.

A few letters are too little to guess by. The code page is now told once for each table, from up to a megabyte of its lines that are not UTF-8. That costs under 0.1 s, by the detector's known rate.
At first that look went on into the next of several joined tables, and so turned `£` into a Cyrillic letter.
The tests are `short_cells_are_in_the_code_page_of_their_table`, and the case `1404-…`.
