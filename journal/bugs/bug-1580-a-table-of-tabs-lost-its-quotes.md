# Bug 1580: a table of tabs lost its quotation marks

**Fixed.** A review of `import`, made within the project, suspected it. The cell `"Not guilty."` was stored without its quotes, and a quote that opened in one row and closed in the next made one document of two.
In a list of details, `"Kit" Oak v. Elm` lost its quotes too.

**Cause.** Every table was read as a spreadsheet quotes it. Many programs write tabs or bars with no quoting at all.

**Fix.** A row that is sound in both ways is refused, unless its table shows that it quotes (`records/bare.rs`). `--quoting none` or `doubled` settles it. A list refuses a value that goes on after its closing quote.

**Tests.** `quotes_that_a_table_of_tabs_may_mean_…`, `a_title_that_begins_with_a_quoted_word_…` and the case `1580-…`.

**Cost and limits.** A table that quotes some cells without need now takes the option. One in which just the cells with commas have quotes is byte for byte what a spreadsheet writes, and is read as that.
