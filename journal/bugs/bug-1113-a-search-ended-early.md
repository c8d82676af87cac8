# Bug 1113: a search by name ended early, and looked complete

**Fixed.** A review of large libraries, made within the project, found it. Twelve short titles with one typed word outranked a long one with both, and the answer was "Nothing matches". A list also ended at 1,000 without a sign.

The search assumed that nothing matches after a record that does not. Now each label says which typed words it can satisfy, documents with more of them come first, and pages go on while any has them all.
A page is `cut_short` unless the lists were read whole, every label had a block, and the end was reached. The thousandth result is no end, in a small library's text either.

The test is in `crates/lanternfold/tests/commands/whole_answers.rs`.

The test that compares a small and a large library with a plain scan failed 4 of 8 runs with eight libraries on four cores, each time on a refused write. Its set-up now repeats those, and a second reader found no assertion changed.
