# Bug 1822: `import` swallowed rows, dropped an apostrophe, and took a count of days for a year

**Fixed.** A review of the clients, made within the project, suspected it. Each exited with 0, and the last two hold for lists of details too.

| What was stored | Cause | Now |
| --- | --- | --- |
| Three rows of a table of tabs as one text | A stray quote opened a value and another closed it. A `""` or a short row between them counted as proof that the table quotes | A value that holds mostly whole rows proves nothing. Unless another row does, it is refused, and the message names `--quoting` |
| The name `'76` as `76`, and the title `'76 Corp.` as `76 Corp.` | Any apostrophe before a digit was taken for a spreadsheet's | It goes only from a docket number, a date, a citation, a hash, or a bare number of three signs or more |
| The date 7306, which is 1920 to a spreadsheet, as that year | Any four digits were a year | From 2101 on the row is refused, except in an export |

The first rule also refused sound texts with numbered paragraphs, as a review found (bug 1875). The value must now end in a row too, and have no pair of doubled quotes.

**Limits.** The days from 1902 to 1905 have the numbers of real years, and nothing in the cell tells them apart. A name that lost its apostrophe earlier is stored anew under its own.

**Tests.** `stray_quotes_in_a_table_of_tabs_…`, `an_apostrophe_goes_only_…` and `a_spreadsheets_count_of_days_…` in `crates/intake`.
