# Bug 1584: the first of several joined lists of details was skipped

**Fixed.** A review of `import`, made within the project, suspected it. `put --details` stored that list's files without their details, said that it had no entry for them, and exited with 0.

**Cause.** The heading was the line with the most known columns among the first 50, and all above it passed for a title. One separator served for the whole file.

**Fix.** An earlier line with two known columns counts if it has rows of its own. A heading with another separator begins another list.

**Tests.** `each_of_several_joined_lists_is_read_…` and the case `1580-…`.

**Cost.** A note above a table that has two names of columns as cells, and no figure, is now read as a list.
