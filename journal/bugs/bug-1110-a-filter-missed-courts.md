# Bug 1110: a filter by court or year found nothing among stored rulings

**Fixed.** A review of large libraries, made within the project, found it. With 120 courts and 40 years, `--court` found none of a court's 40 rulings, and looked complete.

A shelf had 16 KiB for its courts. The documents of all others passed every filter, failed among the twelve records, and that ended the search.

A shelf now has 128 more bytes for each document, up to 2 MiB for everybody's and 512 KiB for a collection's. By calculation the first is 4,000 courts of a hundred years each.
Beyond that the pages go on through the documents that are left, and are cut short until their end. No test is that large.
The cost is a longer directory, which a device fetches once for each part, and 3 ms of pause for each 20 KB of it, twice in a search.

The test is in `crates/lanternfold/tests/commands/whole_answers.rs`.
