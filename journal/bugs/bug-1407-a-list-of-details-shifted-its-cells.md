# Bug 1407: `put --details` stored shifted or swapped details

**Fixed.** A review of the clients, made within the project, found it. These are two causes of bug 1026, which had been mended only in `import`.

- `Birch v. Oak, Inc.` without quotes gave the court "Inc.", if the row's last cell was empty. A row that is wider than its heading is now refused, unless all rows are.
- A second list's heading passed for an entry. It now heads the rows below it.

The cost is that a list of one row with a separator too many is refused. The case `1407-…` shows both.
