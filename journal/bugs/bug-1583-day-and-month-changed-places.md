# Bug 1583: a date's day and month changed places

**Fixed.** A review of `import`, made within the project, suspected it. An American table's `4/5/2012` was stored as 4 May, since a table that was joined to it had `21/3/2012`. A `21.3.2012` in the same table did that too, and so did both in a list of details.

**Cause.** One order was worked out for all of the input, from its first few megabytes.

**Fix.** Each table has an order for each sign between the numbers (`details/dates.rs`), and every row adds to it. A late row that contradicts it is refused, and says that dates above it may be wrong.

**Tests.** `only_like_dates_of_its_own_table_…`, `a_list_takes_no_order_of_day_and_month_…` and the cases `1580-…` and `1583-…`.

**Cost and limits.** A report that repeats its heading counts as several tables, so more of its doubtful dates are refused. Joined files of JSON lines show no seam, and count as one. A table's several columns of dates share their order.
