# Bug 1403: one bad record still took all after it, and the count hid that

**Fixed.** A review of the clients, made within the project, found it. These are two more ways to bug 1027.

- **An array on one line.** After a record that is no JSON, the rest of the line was passed. Now a record ends where its brackets pair up, and Python's `NaN` counts as `null`.
  Where they do not pair up, nothing says where the next record begins, and the message says that the rest of the line was not read.
- **Rows such as `Exhibit 7,566 U.S. 7`** were taken for prose with a thousands' comma. That sign no longer counts if the bad row or the one above begins so too.
  At first that made a document of a text's line with `$1,000,000`, so a sum of money still counts as prose.

The cost is one more pass over a bad record. The tests are `neither_a_nan_nor_rows_…`, and the case `1403-…`.
