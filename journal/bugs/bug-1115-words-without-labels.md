# Bug 1115: a large library missed citations of no known form, and words such as Wal-Mart

**Fixed.** A review of large libraries, made within the project, found it. `PLR 201913756`, `walmart`, `de shaney`, `in re` and a title's forty-first word found nothing.

The labels that choose the records knew less than the matcher that judges them. Now every word of every field has one, and so has each two neighbours run together. A question also asks for two or three typed words run together.
That about doubles a document's labels of words, by calculation.

The test is in `crates/lanternfold/tests/commands/whole_answers.rs`.
