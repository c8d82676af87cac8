# Bug 1876: a heading that was stuck to a text of several lines was missed

**Fixed.** Found by a check of the fix for [bug 1587](bug-1587-a-missed-heading-made-titles-texts.md), made within the project. Another column was stored as the text.

**Cause.** The text's last line passed for a row unless one of its whole cells was an earlier title.

**Fix.** A stuck heading is looked for on that line too.

**Tests.** The case 1587, and `a_heading_that_is_stuck_to_a_row_…`.
