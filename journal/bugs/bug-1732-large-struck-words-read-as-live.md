# Bug 1732: a PDF's large struck-out words read as live

**Fixed.** A review of ordinary files, made within the project, found it with a word of 28 points.

**Cause.** A line through words could be 2 points thick, whatever their size.

**Fix.** It may also be a ninth of their size.

**Test.** `words_with_a_line_through_them_say_so`.
